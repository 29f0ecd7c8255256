package io.evenjoin.spark.run;

import java.util.List;
import org.apache.spark.SimpleFutureAction;

/** The tasks of a stage, as Spark runs them. A finished task stays finished, whichever job ran it. */
interface Stage {
    MappedRdd<?, ?> tasks();

    List<Integer> unfinished();

    SimpleFutureAction<?> submitUnfinished();

    /** Whether two attempts of a task may run at once. */
    boolean allowsBackups();

    /** Runs some tasks in a job of their own, beside the one that already has them. */
    SimpleFutureAction<?> submitBackups(List<Integer> tasks, MappedRdd.Locations locations);
}
