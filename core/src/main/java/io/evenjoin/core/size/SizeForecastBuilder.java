package io.evenjoin.core.size;

import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.size.FrequentKey.Measured;
import io.evenjoin.core.spec.JoinSpec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;

/**
 * Adds up the samples' results to a {@link SizeForecast}. In the estimate, a sampled key stands for others like it.
 * Under a condition, the lower bound counts only the keys that were tested.
 */
final class SizeForecastBuilder {
    /**
     * The part of the pairs that is sure to cost the lowest sampled rate. That rate is hardly ever above the median,
     * and half of all tiles cost at least the median.
     */
    private static final double CERTAIN_PART = 0.5;

    private final JoinSpec spec;
    private final Forecast forecast;
    private StoredSize likely;
    private double leastPairs;
    private double productPairs;
    private double leastRate = Double.POSITIVE_INFINITY;

    /** @param rest the result of the rare keys and the null keys */
    SizeForecastBuilder(JoinSpec spec, Forecast forecast, List<KeyCount> frequentKeys, StoredSize rest) {
        this.spec = spec;
        this.forecast = forecast;
        likely = rest;
        productPairs = frequentKeys.stream()
                .filter(key -> !spec.conditional() && FrequentKey.isProduct(key))
                .filter(key -> !spec.packs(key.leftRows(), key.rightRows()))
                .mapToDouble(FrequentKey::pairs)
                .sum();
    }

    void add(Measured key, List<TileSample.Rates> tileSamples) {
        // If no pair passes in any tile sample, the rows of a pair have hardly any other partner.
        double rate = tileSamples.stream()
                .mapToDouble(TileSample.Rates::likely)
                .filter(each -> each > 0)
                .average()
                .orElse(key.unpairedRowBytes().left() + key.unpairedRowBytes().right());
        StoredSize pairs = new StoredSize(1, rate).times(key.storedPairs(spec));
        likely = likely.plus(pairs.plus(key.unpaired(spec)).times(1 / key.key().chance()));
        double proven = spec.conditional() && spec.type().emitsPairs()
                ? key.selectivity().leastPairs()
                : 0;
        leastPairs += proven;
        if (FrequentKey.isProduct(key.key().count())) {
            productPairs += proven;
            leastRate =
                    tileSamples.stream().mapToDouble(TileSample.Rates::least).reduce(leastRate, Math::min);
        }
    }

    SizeForecast build() {
        BigInteger leastRows = forecast.leastRows().max(whole(leastPairs));
        return new SizeForecast(
                forecast,
                spec.filtered() && !spec.band().narrows(),
                leastRows,
                spec.conditional() ? whole(likely.rows()).max(leastRows) : forecast.estimatedRows(),
                Double.isInfinite(leastRate) ? 0 : CERTAIN_PART * leastRate * productPairs,
                likely.bytes());
    }

    private static BigInteger whole(double rows) {
        return BigDecimal.valueOf(rows).toBigInteger();
    }
}
