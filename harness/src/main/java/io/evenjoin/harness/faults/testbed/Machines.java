package io.evenjoin.harness.faults.testbed;

import io.evenjoin.harness.faults.history.FaultKind;
import java.util.List;

/** The machines into which faults are injected. */
public interface Machines {
    /** Separate machines, whose faults are injected by other means. */
    Machines OUT_OF_REACH = (kind, machines) -> {
        throw new IllegalArgumentException("The harness cannot reach " + machines + " to inflict " + kind);
    };

    /** Makes the copies that {@link FaultKind#OLD_DISK} goes back to. */
    default void backUp() {}

    /** See {@link NameNodeProxy#insteadOfRename}. */
    default Runnable insteadOfRename(int number, Runnable action) {
        throw new IllegalArgumentException("The harness does not see the renames");
    }

    /** Returns what undoes the fault. */
    Runnable inject(FaultKind kind, List<String> machines);
}
