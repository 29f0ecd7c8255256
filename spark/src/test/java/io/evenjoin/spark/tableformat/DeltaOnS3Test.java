package io.evenjoin.spark.tableformat;

import org.junit.jupiter.api.Tag;

@Tag("slow")
class DeltaOnS3Test extends S3Contract {
    @Override
    Format format() {
        return Format.DELTA;
    }
}
