package io.evenjoin.spark.tableformat;

class IcebergOnHdfsSuite extends HdfsContract {
    @Override
    Format format() {
        return Format.ICEBERG;
    }
}
