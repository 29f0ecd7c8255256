package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.Pairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;

/**
 * All that a task needs to know of the SQL join.
 *
 * @param residual the conjuncts that read both sides and are neither keys nor the band
 */
public record Operands(JoinType type, Both<SideLayout> layouts, Band band, List<Expression> residual)
        implements Serializable {
    public JoinSpec spec(Tuning tuning, Packing packing, KeyHash hash) {
        return new JoinSpec(
                type,
                layouts.map(SideLayout::shapes),
                layouts.map(SideLayout::key),
                band,
                !residual.isEmpty(),
                tuning,
                packing,
                hash);
    }

    /** For use in one task. */
    public PairFilter filter() {
        return residual.stream()
                .reduce(And::new)
                .<PairFilter>map(condition -> new ConditionFilter(condition, layouts))
                .orElse(Pairs::count);
    }
}
