package io.evenjoin.spark.tableformat;

import java.util.List;

class IcebergMergeSuite extends MergeContract {
    @Override
    Format format() {
        return Format.ICEBERG;
    }

    @Override
    List<String> ways() {
        return List.of("write.merge.mode = 'copy-on-write'", "write.merge.mode = 'merge-on-read'");
    }
}
