package io.evenjoin.spark.execution.ledger;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.progress.FinishedKeys;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.WorkRecord;
import io.evenjoin.spark.execution.plan.JoinPlan;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Decides when a run adds to its {@link WorkRecord}. A short job is quicker to run again than to resume, so it records
 * nothing, and its files are as large as ever.
 */
public final class Resumption<R> {
    private static final Duration LONG_JOB = Duration.ofSeconds(10);

    /** A job with fewer rows and values is slow only because it has waited for something. */
    private static final long MIN_ROWS = 5_000_000;

    private static final long MIN_VALUES = 10 * MIN_ROWS;

    /** An attempt may take up to twice its part, so at most a sixth of the stage is in open files. */
    private static final int STEPS = 12;

    private static final long MIN_FILE_ROWS = 100_000;

    /** Entries become rarer as the job goes on, so that a day's work has about a thousand. */
    private static final int TIME_PER_PAUSE = 100;

    private static final Duration LEAST_PAUSE = Duration.ofMillis(500);

    private final Optional<WorkRecord<R>> record;
    private final Mode mode;
    private final JoinSpec spec;
    private final long startNanos;
    private final boolean isLarge;
    private final List<R> unrecorded = new ArrayList<>();
    private JoinPlan plan;
    private Supplier<FinishedSplits> splits = this::earlierSplits;
    private Supplier<FinishedKeys> keys = this::earlierKeys;
    private long recordedNanos;

    /** The values of {@link Setting#RESUME}. */
    public enum Mode {
        OFF,
        AUTO,
        ALWAYS;

        public static Mode of(SQLConf conf) {
            return valueOf(Setting.RESUME.choice(conf, "off", "auto", "always").toUpperCase(Locale.ROOT));
        }
    }

    public Resumption(Optional<WorkRecord<R>> record, Mode mode, JoinSpec spec, Profile profile, long startNanos) {
        this.record = record;
        this.mode = mode;
        this.spec = spec;
        this.startNanos = startNanos;
        recordedNanos = startNanos;
        Both<Long> rows = profile.rows();
        Both<Double> values = Both.of(
                side -> (double) rows.on(side) * spec.columnTypes().on(side).size());
        isLarge = rows.left() + rows.right() >= MIN_ROWS || values.left() + values.right() >= MIN_VALUES;
    }

    public Optional<FinishedWork> earlier() {
        return record.flatMap(WorkRecord::earlier);
    }

    public boolean hasEarlierWork() {
        return earlier().isPresent();
    }

    /** Adds the earlier runs' files and rows. This run has already counted their input, and what their mappers wrote. */
    public JoinOutcome<R> withEarlierWork(JoinOutcome<R> own) {
        if (!hasEarlierWork()) {
            return own;
        }
        List<R> results = new ArrayList<>(own.taskResults());
        results.add(record.orElseThrow().earlierResult());
        RowCounts all = own.report()
                .counts()
                .plus(earlierKeys().rows().withInput(0, 0))
                .plus(RowCounts.NONE.withProjected(earlierSplits().rows().projected()));
        long resumed = earlierKeys().rows().plus(earlierSplits().rows()).stored();
        return new JoinOutcome<>(results, own.report().withCounts(all.withResumed(resumed)));
    }

    public FinishedSplits earlierSplits() {
        return earlier().map(FinishedWork::splits).orElse(FinishedSplits.NONE);
    }

    public FinishedKeys earlierKeys() {
        return earlier().map(FinishedWork::keys).orElse(FinishedKeys.NONE);
    }

    public KeyRanges unfinishedKeys() {
        return KeyRanges.ALL.without(earlierKeys().ranges());
    }

    public boolean mayRecord() {
        return record.isPresent() && (mode == Mode.ALWAYS || isLarge);
    }

    /** See {@link io.evenjoin.core.round.Stages.Claims#recordedSteps}. */
    public int steps(long routedRows, int waves) {
        if (!mayRecord()) {
            return 0;
        }
        if (mode == Mode.ALWAYS) {
            return STEPS;
        }
        long files = routedRows / spec.tuning().cores() / MIN_FILE_ROWS;
        return isLong() ? (int) Math.max(1, Math.min(STEPS / waves, files)) : 1;
    }

    /** Says under which plan this run works, before it has finished anything. */
    public void follow(JoinPlan chosen) {
        plan = chosen;
    }

    /** @param all says what these results hold together with the earlier ones. It is asked only for an entry. */
    void addSplits(List<R> results, Supplier<FinishedSplits> all) {
        splits = all;
        add(results);
    }

    /** Likewise. All splits must have been added before. */
    public void addKeys(List<R> results, Supplier<FinishedKeys> all) {
        keys = all;
        add(results);
    }

    /** To be called several times a second. */
    public void recordIfDue() {
        long now = System.nanoTime();
        long pause = Math.max(LEAST_PAUSE.toNanos(), (now - startNanos) / TIME_PER_PAUSE);
        if (!unrecorded.isEmpty() && (mode == Mode.ALWAYS || (isLong() && now - recordedNanos >= pause))) {
            FinishedWork all = plan.finished(spec.hash().seed(), splits.get(), keys.get());
            record.orElseThrow().add(all, List.copyOf(unrecorded), mode == Mode.ALWAYS);
            unrecorded.clear();
            recordedNanos = now;
        }
    }

    private void add(List<R> results) {
        if (mayRecord()) {
            unrecorded.addAll(results);
        }
        if (mode == Mode.ALWAYS) {
            recordIfDue();
        }
    }

    private boolean isLong() {
        return System.nanoTime() - startNanos >= LONG_JOB.toNanos();
    }
}
