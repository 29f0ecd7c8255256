package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Both;
import java.util.Random;

/** How the keys of one side are drawn. The low numbers are the heavy keys, so that two skews meet on them. */
enum Skew {
    UNIFORM,
    ZIPF,
    ONE_KEY,
    /** Key 0 on 80% of the rows. */
    PLACEHOLDER,
    /** Key 0 on 3% of the rows. */
    THREE_PERCENT,
    /** Key 0 on a few rows only: the partners of the other side's heavy key. */
    FEW_PARTNERS,
    /** Keys too rare for a sample to notice, whose products are large all the same. */
    RARE_PRODUCTS,
    FEW_KEYS,
    MOSTLY_NULL;

    /** Draws the skews of both sides, often with a key that is hot in one table only. */
    static Both<Skew> pair(Random random) {
        Both<Skew> any = Both.of(side -> Seeds.pick(random, values()));
        return Seeds.pick(
                random, any, any, any, any, new Both<>(PLACEHOLDER, FEW_PARTNERS), new Both<>(FEW_PARTNERS, ONE_KEY));
    }

    Long draw(Random random, int rows) {
        double luck = random.nextDouble();
        long cold = 8L + random.nextInt(rows);
        if (luck > 0.98 || (this == MOSTLY_NULL && luck > 0.3)) {
            return null;
        }
        return switch (this) {
            case UNIFORM, MOSTLY_NULL -> cold;
            case ZIPF -> (long) Math.pow(rows, luck) - 1;
            case ONE_KEY -> 0L;
            case PLACEHOLDER -> luck < 0.8 ? 0 : cold;
            case THREE_PERCENT -> luck < 0.03 ? 0 : cold;
            case FEW_PARTNERS -> luck < 10.0 / rows ? 0 : cold;
            case RARE_PRODUCTS -> luck < 3 / Math.sqrt(rows) ? cold % 3 : cold;
            case FEW_KEYS -> cold % 12;
        };
    }
}
