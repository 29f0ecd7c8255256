package io.evenjoin.harness.faults.schedule;

import java.util.EnumSet;
import java.util.List;

/** The kinds of episode of {@code faults sql}. All but the first and {@link #CHANGING_INPUT} run on a stock Spark. */
public enum SqlScenario {
    /** {@code evenjoin sql} loses a minority of the workers. */
    SQL_COMMAND,
    /** A minority of the machines is killed, or is frozen or cut off for a while. */
    LOST_EXECUTORS,
    /** Every machine but one is killed. */
    SHRINKING,
    /** Every machine is killed, and is back within seconds. */
    ALL_EXECUTORS,
    DECOMMISSIONING,
    /** No machine fails. Spark starts with no executor, and gives up idle ones at once, with their shuffle files. */
    DYNAMIC_ALLOCATION,
    /** One machine's disk fills up, so that its tasks fail and Spark excludes it. */
    EXCLUSION,
    /** No machine fails. A slow reader polls a flat folder that is replaced again and again. */
    OVERWRITES,
    /** The same with a partitioned folder. */
    PARTITIONED_OVERWRITES,
    /** The same with a partition of a table in the catalog. */
    INSERT_OVERWRITES,
    /** No machine fails. An input is replaced under {@code evenjoin join}, or under our write in a stock Spark. */
    CHANGING_INPUT,
    /** The driver is killed between two renames of its commit. The statement is then run again, or another follows. */
    KILLED_DRIVER,
    /** No machine fails. Dynamic allocation may have four times the executors that exist. */
    FEWER_THAN_ASKED,
    /** No machine fails. Another job of the application holds most executors throughout. */
    BESIDE_A_LONG_JOB,
    /** Most machines give notice during the routing. The statement needs a majority, as one of the command line does. */
    MOST_LEAVE,
    /** The application has one executor fewer than there are machines. Each is killed in turn, and the spare one takes over. */
    CHURN;

    /** Those that a run has unless it names others. */
    public static List<SqlScenario> usual() {
        return List.copyOf(EnumSet.range(SQL_COMMAND, CHANGING_INPUT));
    }
}
