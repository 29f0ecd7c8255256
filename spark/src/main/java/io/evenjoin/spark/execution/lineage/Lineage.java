package io.evenjoin.spark.execution.lineage;

import io.evenjoin.spark.rows.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;

/**
 * What a walk finds under an RDD, breadth first.
 *
 * @param rdds all that it has reached, each once
 * @param closed those of them whose dependencies it has not asked for
 * @param shuffles the shuffles that the others read, whether or not it has gone on under them
 */
public record Lineage(List<RDD<?>> rdds, List<RDD<?>> closed, List<ShuffleDependency<?, ?, ?>> shuffles) {
    /** Goes under no shuffle. */
    static Lineage ofStage(RDD<?> last, Predicate<RDD<?>> opens) {
        return of(last, opens, any -> false);
    }

    public static Lineage of(RDD<?> last, Predicate<RDD<?>> opens, Predicate<ShuffleDependency<?, ?, ?>> goesUnder) {
        Lineage found = new Lineage(new ArrayList<>(List.of(last)), new ArrayList<>(), new ArrayList<>());
        Set<Integer> seen = new HashSet<>();
        for (int next = 0; next < found.rdds.size(); next++) {
            RDD<?> rdd = found.rdds.get(next);
            if (!opens.test(rdd)) {
                found.closed.add(rdd);
                continue;
            }
            for (Dependency<?> input : Expressions.list(rdd.dependencies())) {
                if (input instanceof ShuffleDependency<?, ?, ?> shuffle) {
                    found.shuffles.add(shuffle);
                    if (!goesUnder.test(shuffle)) {
                        continue;
                    }
                }
                if (seen.add(input.rdd().id())) {
                    found.rdds.add(input.rdd());
                }
            }
        }
        return found;
    }
}
