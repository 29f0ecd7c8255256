package io.evenjoin.iceberg.read;

import java.io.Serializable;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.util.PartitionUtil;

/** Reads the rows of a table's files that have not been deleted, with Iceberg's own reader. */
record LiveRowReader(FileIO io, Schema schema, Map<String, String> tableProperties) implements Serializable {
    /** Reads one file. Each record starts with the wanted columns; columns that the deletes need may follow. */
    CloseableIterable<Record> of(FileScanTask task, Schema wanted) {
        GenericDeleteFilter deletes = new GenericDeleteFilter(io, task, schema, wanted);
        ReadBuilder<Record, ?> reader =
                FormatModelRegistry.readBuilder(task.file().format(), Record.class, io.newInputFile(task.file()));
        reader.project(deletes.requiredSchema())
                .idToConstant(PartitionUtil.constantsMap(task, IdentityPartitionConverters::convertConstant))
                .split(task.start(), task.length());
        // Files that were imported into the table have no field ids.
        String mapping = tableProperties.get(TableProperties.DEFAULT_NAME_MAPPING);
        if (mapping != null) {
            reader.withNameMapping(NameMappingParser.fromJson(mapping));
        }
        return deletes.filter(reader.build());
    }
}
