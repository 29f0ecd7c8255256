package io.evenjoin.core.placement;

/** One executor. Several may share a host. */
public record Worker(String id, String host) {
    /**
     * Identifies the worker in task results. The id alone is not unique: a restarted master hands out old ones again.
     */
    public String name() {
        return id + "@" + host;
    }

    /** The inverse of {@link #name}. */
    static Worker named(String name) {
        int at = name.indexOf('@');
        return at < 0 ? new Worker(name, "") : new Worker(name.substring(0, at), name.substring(at + 1));
    }

    /** Returns the host in a location, which is a worker's name or a host. */
    public static String hostOf(String location) {
        return location.substring(location.indexOf('@') + 1);
    }
}
