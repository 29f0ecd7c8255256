package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.api.python.ChainedPythonFunctions;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.PythonUDF;
import org.apache.spark.sql.execution.python.EvalPythonEvaluatorFactory;
import org.apache.spark.sql.execution.python.EvalPythonExec;
import org.apache.spark.sql.execution.python.EvalPythonExec.ArgumentMetadata;
import org.apache.spark.sql.types.StructType;
import scala.Tuple2;
import scala.collection.Iterator;

/** The part of {@link PythonFunctions} for Spark 4, whose UDFs have ids and named arguments. */
final class PythonRunner implements Serializable {
    private static final long serialVersionUID = 1;

    private final EvalPythonEvaluatorFactory evaluator;
    private final List<Tuple2<ChainedPythonFunctions, Object>> functions = new ArrayList<>();
    private final ArgumentMetadata[][] arguments;
    private final StructType schema;

    PythonRunner(EvalPythonExec operator, int[][] places, StructType schema) {
        this.evaluator = operator.evaluatorFactory();
        this.arguments = new ArgumentMetadata[places.length][];
        this.schema = schema;
        for (PythonUDF udf : asJava(operator.udfs())) {
            int index = functions.size();
            functions.add(new Tuple2<>(
                    PythonFunctions.functionsOf(udf), udf.resultId().id()));
            arguments[index] = SinceSpark40.pythonArguments(PythonFunctions.argumentsOf(udf), places[index]);
        }
    }

    Iterator<InternalRow> call(Iterator<InternalRow> rows) {
        return evaluator.evaluate(asScala(functions).toList(), arguments, rows, schema, TaskContext.get());
    }
}
