package io.evenjoin.harness.faults.history;

/** What can be done to a machine. */
public enum FaultKind {
    /** SIGKILL for every process, then a restart. */
    KILL,
    /** SIGTERM for a client's command, as from a scheduler. */
    TERMINATE,
    /** SIGSTOP for every process, then SIGCONT. */
    FREEZE,
    /** A kill that also loses whatever was not forced to disk. */
    POWER_LOSS,
    /** A kill, and a restart with an empty disk. */
    WIPE,
    /** A kill, and a restart with the disk as it was before the first episode. */
    OLD_DISK,
    FILL_DISK,
    /** Every write to the disk waits, while the processes live. */
    HANG_DISK,
    /** The machines run for a quarter of each tenth of a second. They are up, and count as up. */
    SLOW,
    /**
     * The machines run for a tenth of each half second: too often to seem silent. They count as up, but must not hold a
     * job up.
     */
    CRAWL,
    /** A freeze of every machine at once, clients too, as when their host stands still. */
    PAUSE,
    /** No packet passes between these machines and the others. */
    PARTITION,
    /** The machines can send, and hear nothing. */
    DEAFEN,
    /** The machines hear everything, and what they send is lost. */
    MUTE,
    /** Cut from the other workers only: heartbeats still reach the coordinators and the drivers. */
    PARTITION_PEERS,
    /** Each is cut from some of the other workers, and still reaches the rest. */
    CUT_LINKS,
    /** The same, but the links come and go every few seconds. */
    FLAP_LINKS,
    /** The renames of embedded jobs reach the name node together, and some of them late. No machine is down. */
    LATE_RENAMES,
    /** SIGPWR for a stock Spark's worker and its executor, as before a spot machine is taken away. */
    DECOMMISSION,
    /** Each file of an input is replaced, in one rename, by one of the same length with other rows. */
    REPLACE_INPUT,
    /** The same, by a shorter file. */
    SHORTEN_INPUT
}
