package io.evenjoin.core.size;

import io.evenjoin.core.join.PairFilter;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** The stages that a size estimate runs on a cluster. Each call runs one stage. */
public interface SampleStages {
    /** Work on a sample. It runs on a worker, because it evaluates the user's condition. */
    interface Trial<T> extends Serializable {
        T run(PairFilter filter);
    }

    /** Scans both tables through the sampler, and returns each task's samples. */
    List<Map<SampleRequest, RowSample>> scan(String stage, RowSampler sampler);

    /** Runs the trials, and returns one result for each, in order. */
    <T> List<T> run(String stage, List<? extends Trial<T>> trials);
}
