package io.listguard.objectstore;

import java.time.Instant;

/**
 * An object as a listing shows it.
 *
 * @param lastModified by the store's clock, rounded down to a second
 */
public record ObjectSummary(String key, long size, String etag, Instant lastModified) {}
