package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Claim;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.shim.DriverCalls;
import io.evenjoin.spark.shim.TaskKill;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;

/** The units of one attempt, each of which is claimed from the driver when the one before has been joined. */
public final class ClaimedUnits implements Iterator<WorkUnit>, AutoCloseable {
    /** After this time without a reply, the claim is sent again. */
    private static final Duration REPLY_WAIT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final ThreadLocal<ClaimedUnits> OF_THREAD = new ThreadLocal<>();

    private final int stage;
    private final int task;
    private final TaskClock clock;
    private final TaskContext context;
    private final List<Integer> taken = new ArrayList<>();
    private UnaryOperator<Object> driver;
    private int replies;
    private boolean isLeaving;

    /** Null until the next unit has been claimed. */
    private ClaimAnswer answer;

    private List<Integer> aheadIndexes = List.of();
    private Optional<WorkUnit> ahead = Optional.empty();

    ClaimedUnits(int stage, int task, TaskClock clock, TaskContext context) {
        this.stage = stage;
        this.task = task;
        this.clock = clock;
        this.context = context;
        OF_THREAD.set(this);
    }

    /** The units of the task that runs on this thread, if it claims them. */
    public static Optional<ClaimedUnits> ofThisTask() {
        return Optional.ofNullable(OF_THREAD.get());
    }

    static String endpointOf(int stage) {
        return "evenjoin-claims-" + stage;
    }

    /** Numbers the application's stages of claims, from 1. */
    public int stage() {
        return stage;
    }

    /** The index of the unit that {@link #next} last returned. */
    public int current() {
        return taken.get(taken.size() - 1);
    }

    /** The indexes of the first so many units. */
    public List<Integer> first(int count) {
        return List.copyOf(taken.subList(0, count));
    }

    /** The unit that will probably come next. If it does, {@link #next} returns the same object. */
    public Optional<WorkUnit> ahead() {
        return ahead;
    }

    /** Makes the present unit the attempt's last. The driver gives the others to new tasks. */
    public void claimNoMore() {
        isLeaving = true;
    }

    @Override
    public boolean hasNext() {
        if (isLeaving && answer == null) {
            return false;
        }
        long startNanos = System.nanoTime();
        while (answer == null) {
            answer = claim();
            if (answer.reply() instanceof Claim.Wait wait) {
                answer = null;
                LockSupport.parkNanos(wait.pause().toNanos());
            } else if (answer.reply() instanceof Claim.Leave) {
                throw new TaskKilledException("the join runs a slow task's units again by itself");
            }
        }
        clock.idledSince(startNanos);
        return answer.reply() instanceof Claim.Join;
    }

    @Override
    public WorkUnit next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Claim.Join join = (Claim.Join) answer.reply();
        WorkUnit unit = aheadIndexes.indexOf(join.unit()) == 0
                ? ahead.orElseThrow()
                : answer.units().get(0);
        taken.add(join.unit());
        aheadIndexes = join.ahead();
        ahead = answer.units().stream().skip(1).findFirst();
        answer = null;
        return unit;
    }

    @Override
    public void close() {
        OF_THREAD.remove();
    }

    private ClaimAnswer claim() {
        long[] claim = ClaimAnswer.encode(new Claim(task, context.taskAttemptId(), replies));
        ClaimAnswer decoded = ClaimAnswer.decode(send(claim));
        replies++;
        return decoded;
    }

    private byte[] send(long[] claim) {
        // The first failure starts the clock, since a pause of this process may have caused it.
        for (Long startNanos = null; ; LockSupport.parkNanos(RETRY_DELAY.toNanos())) {
            TaskKill.throwIfKilled(context);
            try {
                driver = driver == null ? DriverCalls.connect(endpointOf(stage), REPLY_WAIT) : driver;
                return (byte[]) driver.apply(claim);
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                driver = null;
                if (DriverCalls.isClosed(failure)) {
                    throw new TaskKilledException("its stage has ended");
                }
                if (startNanos == null) {
                    startNanos = System.nanoTime();
                } else if (System.nanoTime() - startNanos
                        > DriverCalls.patience().toNanos()) {
                    throw failure;
                }
            }
        }
    }
}
