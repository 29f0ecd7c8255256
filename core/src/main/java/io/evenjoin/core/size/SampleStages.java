package io.evenjoin.core.size;

import io.evenjoin.core.join.PairFilter;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** The workers, as a prediction sees them. Each call runs one stage. */
public interface SampleStages {
    /** Work on a sample. It runs on a worker, because it evaluates the user's condition. */
    interface Trial<T> extends Serializable {
        T run(PairFilter filter);
    }

    /** Gives every scan task's rows to the sampler, and returns what each took. */
    List<Map<SampleRequest, RowSample>> scan(String stage, RowSampler sampler);

    /** Returns one result for each trial, in order. */
    <T> List<T> run(String stage, List<? extends Trial<T>> trialJoin);
}
