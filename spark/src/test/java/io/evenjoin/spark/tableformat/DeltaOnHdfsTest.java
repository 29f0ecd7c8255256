package io.evenjoin.spark.tableformat;

import org.junit.jupiter.api.Tag;

@Tag("slow")
class DeltaOnHdfsTest extends HdfsContract {
    @Override
    Format format() {
        return Format.DELTA;
    }
}
