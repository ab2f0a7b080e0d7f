package io.listguard.protocol.listing;

/**
 * An entry as {@link ListingBlock#encode} takes it. Both arrays hold UTF-8 and never change.
 *
 * @param key the name, with {@code /} appended for a directory
 */
@SuppressWarnings("ArrayRecordComponent") // Encoding reads every byte, and nothing calls equals.
public record BlockEntry(byte[] key, long length, long modificationTimeMillis, byte[] etag) {}
