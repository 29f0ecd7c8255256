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
    FILL_DISK,
    /** No packet passes between these machines and the others. */
    PARTITION,
    /** The machines can send, and hear nothing. */
    DEAFEN,
    /** The machines hear everything, and what they send is lost. */
    MUTE,
    /** Cut from the other workers only: heartbeats still reach the coordinators and the drivers. */
    PARTITION_PEERS
}
