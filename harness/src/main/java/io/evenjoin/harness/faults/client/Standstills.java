package io.evenjoin.harness.faults.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds in Spark's event log how long the executors have declined tasks while none of the join's ran. */
final class Standstills {
    private final List<Attempt> attempts = new ArrayList<>();

    private record Attempt(long launched, long finished, boolean declined) {}

    void add(JsonNode taskEnd) {
        attempts.add(new Attempt(
                taskEnd.at("/Task Info/Launch Time").asLong(),
                taskEnd.at("/Task Info/Finish Time").asLong(),
                taskEnd.at("/Task End Reason/Kill Reason").asText().contains("left for another executor")));
    }

    long longestMillis() {
        attempts.sort(Comparator.comparingLong(Attempt::launched));
        long longest = 0;
        long workedUntil = 0;
        long declinedSince = Long.MAX_VALUE;
        for (Attempt attempt : attempts) {
            if (attempt.declined()) {
                declinedSince = Math.min(declinedSince, attempt.launched());
                longest = Math.max(longest, attempt.finished() - Math.max(declinedSince, workedUntil));
            } else {
                workedUntil = Math.max(workedUntil, attempt.finished());
                declinedSince = Long.MAX_VALUE;
            }
        }
        return longest;
    }
}
