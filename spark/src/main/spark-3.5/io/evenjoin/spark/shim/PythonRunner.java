package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.api.python.ChainedPythonFunctions;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.python.EvalPythonExec;
import org.apache.spark.sql.types.StructType;
import scala.collection.Iterator;

/**
 * The part of {@link PythonFunctions} for Spark 3.5, where the operator itself goes to the executors and calls Python.
 */
record PythonRunner(EvalPythonExec operator, int[][] places, StructType schema) implements Serializable {
    Iterator<InternalRow> call(Iterator<InternalRow> rows) {
        List<ChainedPythonFunctions> functions = asJava(operator.udfs()).stream()
                .map(PythonFunctions::functionsOf)
                .toList();
        return operator.evaluate(asScala(functions).toList(), places, rows, schema, TaskContext.get());
    }
}
