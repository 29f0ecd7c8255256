package io.evenjoin.storage.commit;

/**
 * A result that is committed and durable.
 *
 * @param alreadyThere whether another run of the same job made it
 */
public record Committed(Manifest manifest, boolean alreadyThere) implements BeginResult {}
