package io.evenjoin.spark.script;

import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;

/** Checks and reads the CSV and JSON tables of a batch's statements. */
public interface TextReader {
    /**
     * Throws unless every record of the files is exactly a row of the table.
     *
     * @param isDeclared false if Spark has inferred the table's columns
     * @return the table as it is to be read, whose columns have the marks that {@link #requireSoundUseIn} needs. It is
     *     empty if only Spark's own reader takes the table's options.
     */
    Optional<HadoopFsRelation> survey(HadoopFsRelation table, List<FileStatus> files, boolean isDeclared);

    /** Throws if an analysed query orders marked text, or leaves its conversion to Spark. */
    void requireSoundUseIn(LogicalPlan query);
}
