package io.evenjoin.core.error;

import java.math.BigInteger;

/** Checks that two counts of the same thing agree. A difference shows a bug, and fails the job. */
public final class CountCheck {
    private CountCheck() {}

    public static void require(long difference, String what) {
        require(BigInteger.valueOf(difference), what);
    }

    /** @param what completes a sentence that begins with the difference */
    public static void require(BigInteger difference, String what) {
        if (difference.signum() != 0) {
            throw new EvenJoinException(
                    ErrorCode.COUNTS_DISAGREE,
                    difference + " " + what + ".",
                    "Nothing was committed. This is a bug in evenjoin; please report it.");
        }
    }
}
