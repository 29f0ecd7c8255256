package io.evenjoin.core.progress;

import static io.evenjoin.core.key.KeyRanges.POSITIONS;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.DiskForecast;
import io.evenjoin.core.report.Units;
import io.evenjoin.core.shuffle.Wave;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts a join's keys into waves, so that the shuffle of each fits on the workers' disks. It rests on estimates, which
 * never change the result. The null keys are in the first wave. A key that is larger than a wave, or the null keys, may get
 * several {@link Wave}s of their own, which come last.
 */
public final class Waves {
    /** Each wave scans both tables, so more would take longer than finding a larger disk. */
    public static final int MAX_WAVES = 64;

    /** A few small disks cause at most so many waves. Beyond that it is better that their workers fail and are left out. */
    private static final int MAX_WAVES_FOR_FEW_DISKS = 8;

    /** The rest is for errors of the estimate, for spills and for later rounds. */
    private static final double USED_PART = 0.85;

    /** A worker may route this many times the average. */
    private static final double UNEVENNESS = 1.3;

    private static final int MAX_FREQUENT_KEYS = 256;

    private final JoinSpec spec;
    private final KeyRanges keys;
    private final Both<Rows> sides;
    private final List<KeyCount> frequent;
    private final double nullBytes;
    /** Those of all other keys, also outside {@link #keys}. */
    private final double evenBytes;

    /**
     * The routed rows of one side.
     *
     * @param bytes what one takes on disk
     * @param nullShare the part of them that has a null key
     */
    public record Rows(double bytes, double nullShare) {}

    public record Plan(List<Wave> waves, DiskForecast forecast) {}

    /** @param keys those that are left to join */
    public Waves(JoinSpec spec, Profile profile, Both<Rows> sides, KeyRanges keys) {
        this.spec = spec;
        this.keys = keys;
        this.sides = sides;
        frequent = profile.keys().stream()
                .sorted(Comparator.comparingDouble(key -> -allBytes(key)))
                .limit(MAX_FREQUENT_KEYS)
                .toList();
        Both<Double> bytes =
                Both.of(side -> profile.rows().on(side) * sides.on(side).bytes());
        nullBytes = bytes.left() * sides.left().nullShare()
                + bytes.right() * sides.right().nullShare();
        evenBytes = Math.max(
                0,
                bytes.left()
                        + bytes.right()
                        - nullBytes
                        - frequent.stream().mapToDouble(this::allBytes).sum());
    }

    /** Cuts the positions into equal parts, whatever they hold. */
    public static List<Wave> exactly(int count, KeyRanges keys) {
        return IntStream.range(0, count)
                .mapToObj(wave -> Wave.of(part(keys, wave * POSITIONS / count, (wave + 1) * POSITIONS / count)))
                .toList();
    }

    /** @param freeBytes what each of some workers has, which stand for all {@code workers} */
    public Plan fitting(List<Double> freeBytes, int workers) {
        List<Double> ascending = freeBytes.stream().sorted().toList();
        double usedDisks = workers * USED_PART / (workers == 1 ? 1 : UNEVENNESS);
        double bytes = bytes(keys);
        double median = ascending.get(ascending.size() / 2);
        double room = usedDisks
                * ascending.stream()
                        .filter(free -> free >= median || bytes <= MAX_WAVES_FOR_FEW_DISKS * usedDisks * free)
                        .findFirst()
                        .orElseThrow();
        List<Wave> divided = divided(room);
        KeyRanges others = divided.stream().map(Wave::keys).reduce(keys, KeyRanges::without);
        double count = Math.max(1, Math.min(MAX_WAVES - divided.size(), Math.ceil(bytes(others) / Math.max(1, room))));
        List<Wave> waves = Stream.concat(
                        cut(others, bytes(others) / count).stream().map(Wave::of), divided.stream())
                .toList();
        double free = workers
                * ascending.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
        return new Plan(waves, new DiskForecast(bytes, free, waves.size(), refusal(others, bytes, free)));
    }

    /** Returns the waves of the keys that are larger than one, and can be divided. None if they would be too many. */
    private List<Wave> divided(double room) {
        List<Wave> waves = new ArrayList<>();
        if (keys.hasNulls() && nullBytes > room) {
            addParts(KeyRanges.between(0, 0, true), Both.of(side -> true), nullBytes / room, waves);
        }
        for (KeyCount key : frequent) {
            Both<Double> bytes = Both.of(side -> spec.dropsRepeats(side)
                    ? 0
                    : key.rows(side) * sides.on(side).bytes());
            Side larger = bytes.left() >= bytes.right() ? Side.LEFT : Side.RIGHT;
            double spare = room - bytes.on(larger.other());
            if (keys.contains(key.hash()) && routedBytes(key) > room && spare > 0 && Wave.mayDivide(spec, larger)) {
                KeyRanges alone = new KeyRanges(new long[0], new long[] {key.hash()}, false);
                addParts(alone, Both.of(side -> side == larger), bytes.on(larger) / spare, waves);
            }
        }
        return waves.size() < MAX_WAVES ? waves : List.of();
    }

    private static void addParts(KeyRanges key, Both<Boolean> divided, double parts, List<Wave> waves) {
        int count = (int) Math.min(MAX_WAVES, Math.ceil(parts));
        IntStream.range(0, count).forEach(part -> waves.add(new Wave(key, divided, part, count)));
    }

    /**
     * It leaves no margin, so that a join which may fit is tried.
     *
     * @param undivided the keys whose rows are all in one wave
     */
    private Optional<String> refusal(KeyRanges undivided, double bytes, double freeBytes) {
        double ofOneKey = frequent.stream()
                .filter(key -> undivided.contains(key.hash()))
                .mapToDouble(this::routedBytes)
                .max()
                .orElse(0);
        if (Math.max(ofOneKey, bytes / MAX_WAVES) <= freeBytes) {
            return Optional.empty();
        }
        return Optional.of(
                "The shuffle would take about %s, and the workers' local disks have %s free. %s about %s at once."
                        .formatted(
                                Units.bytes(bytes),
                                Units.bytes(freeBytes),
                                ofOneKey > freeBytes
                                        ? "The rows of one key need"
                                        : "Even in " + MAX_WAVES + " waves it needs",
                                Units.bytes(ofOneKey > freeBytes ? ofOneKey : bytes / MAX_WAVES)));
    }

    /** Makes waves of about this size. One ends early if a frequent key follows, and is larger only if it has just one. */
    private List<KeyRanges> cut(KeyRanges some, double waveBytes) {
        // Without some play, the ends that the waves leave unused would add up to one more.
        double most = 1.05 * waveBytes;
        List<KeyRanges> waves = new ArrayList<>();
        for (long from = 0; from < POSITIONS; ) {
            long to = from + 1;
            for (long step = POSITIONS; step > 0; step /= 2) {
                long further = Math.min(POSITIONS, to + step);
                to = bytes(part(some, from, further)) <= most ? further : to;
            }
            waves.add(part(some, from, to));
            from = to;
        }
        return waves;
    }

    private double bytes(KeyRanges some) {
        return evenBytes * some.share()
                + (some.hasNulls() ? nullBytes : 0)
                + frequent.stream()
                        .filter(key -> some.contains(key.hash()))
                        .mapToDouble(this::routedBytes)
                        .sum();
    }

    private double routedBytes(KeyCount key) {
        return spec.dropsRepeats(Side.RIGHT) ? key.leftRows() * sides.left().bytes() : allBytes(key);
    }

    private double allBytes(KeyCount key) {
        return key.leftRows() * sides.left().bytes()
                + key.rightRows() * sides.right().bytes();
    }

    private static KeyRanges part(KeyRanges keys, long from, long to) {
        return keys.intersection(KeyRanges.between(from, to, from == 0));
    }
}
