package io.evenjoin.core.placement;

/** One executor. Several may share a host. */
public record Worker(String id, String host) {
    /** What its tasks sign their work with. The id alone will not do: a restarted master hands out old ones again. */
    public String name() {
        return id + "@" + host;
    }
}
