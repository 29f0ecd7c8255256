package io.evenjoin.storage.commit;

import java.util.List;

/** What one try of a run has itself done to the inputs of a statement. */
public interface RunInputs {
    /** For a try that has only this statement. */
    RunInputs UNTOUCHED = new RunInputs() {
        @Override
        public boolean restOnEarlierWrite() {
            return false;
        }

        @Override
        public boolean areNewInThisTry() {
            return false;
        }

        @Override
        public boolean includeTarget() {
            return false;
        }

        @Override
        public List<String> folders() {
            return List.of();
        }
    };

    /** Those that the statement's plan shows. */
    List<String> folders();

    /** Whether the statement's plan shows that it reads its target. */
    boolean includeTarget();

    /** Whether, since it first wrote the statement's target, the try may have filled one from that target, or has emptied one. */
    boolean restOnEarlierWrite();

    /** Whether the try {@link RunAttempt#hasDeparted has departed} from an earlier one in one of them. */
    boolean areNewInThisTry();
}
