package io.evenjoin.spark.write;

import io.evenjoin.core.size.Refusal;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.storage.commit.Output;
import java.util.Optional;

/**
 * How large a result may be, and how to refuse a larger one.
 *
 * @param maxRows the most rows to store; without it, the free space is the limit
 */
public record SizeLimit(Optional<Long> maxRows, Refusal refusal) {
    public static final SizeLimit FREE_SPACE = new SizeLimit(Optional.empty(), Refusal.UNQUOTED);

    public ResultLimit at(Output output) {
        return maxRows.map(ResultLimit::ofRows).orElseGet(() -> ResultLimit.ofFreeSpace(output.freeBytes(0)));
    }
}
