package io.evenjoin.iceberg.catalog;

import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;

/**
 * An empty table that a job has created for its result, in a catalog that cannot create a table together with its first
 * snapshot. Only the catalog knows where the files must go. Jobs treat such a table as absent. None drops it, since
 * another may be about to commit to it.
 */
public final class ReservedTable {
    /** The commit of the first result removes this property. */
    public static final String PROPERTY = "evenjoin.awaits-result";

    private ReservedTable() {}

    /** Returns the table that is there afterwards, which may be another program's. */
    public static Table create(Catalog catalog, TableIdentifier name, Schema schema, PartitionSpec spec) {
        try {
            return catalog.createTable(name, schema, spec, Map.of(PROPERTY, "true"));
        } catch (AlreadyExistsException anotherWasFirst) {
            return catalog.loadTable(name);
        }
    }

    public static boolean is(Table table) {
        return table.properties().containsKey(PROPERTY)
                && !table.snapshots().iterator().hasNext()
                && table.schemas().size() == 1;
    }
}
