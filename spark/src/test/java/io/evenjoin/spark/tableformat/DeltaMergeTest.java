package io.evenjoin.spark.tableformat;

import java.util.List;
import org.junit.jupiter.api.Tag;

@Tag("slow")
class DeltaMergeTest extends MergeContract {
    @Override
    Format format() {
        return Format.DELTA;
    }

    @Override
    List<String> ways() {
        return List.of("delta.enableDeletionVectors = false", "delta.enableDeletionVectors = true");
    }
}
