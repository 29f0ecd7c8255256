package io.evenjoin.storage.commit;

/**
 * A durable result.
 *
 * @param alreadyThere whether another run of the same job made it
 */
public record Committed(Manifest manifest, boolean alreadyThere) implements BeginResult {}
