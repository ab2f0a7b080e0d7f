package io.listguard.objectstore;

/** Identifies an unfinished multipart upload. */
public record MultipartUpload(String key, String uploadId) {}
