package io.evenjoin.core.report;

import java.util.Optional;

/**
 * What a join's shuffle would take of the workers' local disks.
 *
 * @param freeBytes of all those disks; infinite if the shuffle is kept elsewhere
 * @param refusal why no number of waves would make it fit
 */
public record DiskForecast(double shuffleBytes, double freeBytes, int waves, Optional<String> refusal) {
    public static final DiskForecast NONE = new DiskForecast(0, Double.POSITIVE_INFINITY, 1, Optional.empty());
}
