package io.evenjoin.spark.iceberg;

import io.evenjoin.spark.tableformat.DeletedRows;
import java.util.List;
import java.util.function.LongPredicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.data.BaseDeleteLoader;
import org.apache.iceberg.io.FileIO;

/** A data file's position deletes or its deletion vector, which Iceberg's own library reads. */
record PositionDeletes(String dataFile, List<DeleteFile> deletes) implements DeletedRows.OfFile {
    @Override
    public LongPredicate load(Configuration hadoop) {
        FileIO client = TableFileSystem.clientIn(hadoop);
        return new BaseDeleteLoader(client::newInputFile).loadPositionDeletes(deletes, dataFile)::isDeleted;
    }
}
