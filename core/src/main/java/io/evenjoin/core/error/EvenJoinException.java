package io.evenjoin.core.error;

import java.util.Optional;
import java.util.stream.Stream;

/** An error for the user: its problem names the offending value, and its remedy says what to do. */
public final class EvenJoinException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_CAUSES = 32;

    private final ErrorCode code;
    private final String problem;
    private final String remedy;

    public EvenJoinException(ErrorCode code, String problem, String remedy) {
        this(code, problem, remedy, null);
    }

    public EvenJoinException(ErrorCode code, String problem, String remedy, Throwable cause) {
        super("[" + code + "] " + problem + " " + remedy, cause);
        this.code = code;
        this.problem = problem;
        this.remedy = remedy;
    }

    /** Finds the error under the layers that Spark wraps a task's failure in. */
    public static Optional<EvenJoinException> within(Throwable failure) {
        return Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
                .limit(MAX_CAUSES)
                .filter(EvenJoinException.class::isInstance)
                .map(EvenJoinException.class::cast)
                .findFirst();
    }

    public ErrorCode code() {
        return code;
    }

    public String problem() {
        return problem;
    }

    public String remedy() {
        return remedy;
    }
}
