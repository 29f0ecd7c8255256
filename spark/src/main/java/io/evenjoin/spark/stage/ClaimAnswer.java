package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Claim;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.rows.JavaSerialized;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;

/**
 * A reply as it crosses the network. A claim crosses it as its three numbers.
 *
 * @param units the unit to join and those ahead, or none
 */
record ClaimAnswer(Claim.Reply reply, List<WorkUnit> units) implements Serializable {
    static long[] encode(Claim claim) {
        return new long[] {claim.task(), claim.attempt(), claim.replies()};
    }

    static Claim decodeClaim(long[] numbers) {
        return new Claim((int) numbers[0], numbers[1], (int) numbers[2]);
    }

    static byte[] encode(Claim.Reply reply, ClaimableUnits all) {
        Stream<Integer> named = reply instanceof Claim.Join join
                ? Stream.concat(Stream.of(join.unit()), join.ahead().stream())
                : Stream.empty();
        return new JavaSerialized<>(new ClaimAnswer(reply, named.map(all::unit).toList())).bytes();
    }

    /** Uses the task's class loader, since a split may have the classes of a table format's jar. */
    static ClaimAnswer decode(byte[] bytes) {
        return SparkEnv.get()
                .closureSerializer()
                .newInstance()
                .deserialize(
                        ByteBuffer.wrap(bytes), Thread.currentThread().getContextClassLoader(), MappedRdd.anyTag());
    }
}
