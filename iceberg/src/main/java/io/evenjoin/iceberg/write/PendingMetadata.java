package io.evenjoin.iceberg.write;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;

/**
 * The table as a job would have it. Iceberg's transaction builds the metadata but never commits it: a replacing
 * transaction retries over whatever it finds, so two racing jobs would both be told that they had won.
 *
 * @param base the metadata to replace, if the table exists
 */
record PendingMetadata(BaseTransaction transaction, Optional<TableMetadata> base) {
    static PendingMetadata toCreate(Catalog catalog, TableIdentifier name, Schema schema) {
        return new PendingMetadata((BaseTransaction) catalog.newCreateTableTransaction(name, schema), Optional.empty());
    }

    /** Keeps the table's history and properties, and the ids of the columns whose names stay. */
    static PendingMetadata toReplace(Table table, Schema schema) {
        TableOperations operations = ((HasTableOperations) table).operations();
        TableMetadata base = operations.current();
        TableMetadata empty = base.buildReplacement(
                schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), base.location(), Map.of());
        return new PendingMetadata(
                (BaseTransaction) Transactions.replaceTableTransaction(table.name(), operations, empty),
                Optional.of(base));
    }

    Table table() {
        return transaction.table();
    }

    FileIO io() {
        return transaction.underlyingOps().io();
    }

    /** Writes the snapshot's manifests, which nothing points to yet. */
    Snapshot fill(List<DataFile> files, Map<String, String> summary) {
        AppendFiles append = transaction.newFastAppend();
        files.forEach(append::appendFile);
        summary.forEach(append::set);
        append.commit();
        return transaction.currentMetadata().currentSnapshot();
    }

    /** One compare-and-set in the catalog. */
    void swap() {
        transaction.underlyingOps().commit(base.orElse(null), transaction.currentMetadata());
    }

    /** Only if the swap has not been sent. */
    void discard() {
        Snapshot snapshot = transaction.currentMetadata().currentSnapshot();
        if (snapshot != null) {
            snapshot.allManifests(io()).forEach(manifest -> io().deleteFile(manifest.path()));
            io().deleteFile(snapshot.manifestListLocation());
        }
    }
}
