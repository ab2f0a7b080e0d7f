package io.listguard.objectstore;

/** A stored part of a multipart upload. */
public record UploadedPart(int partNumber, String etag) {}
