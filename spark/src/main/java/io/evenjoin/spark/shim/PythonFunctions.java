package io.evenjoin.spark.shim;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.api.python.ChainedPythonFunctions;
import org.apache.spark.api.python.PythonEvalType;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.PythonUDF;
import org.apache.spark.sql.execution.python.EvalPythonExec;
import org.apache.spark.sql.types.StructType;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Calls the Python UDFs of one of Spark's operators, with Spark's own runner. Its public entry point also queues the
 * input rows, in memory that it holds until the task ends, and so cannot be called many times in one task.
 */
public final class PythonFunctions implements Serializable {
    private static final long serialVersionUID = 1;

    private final PythonRunner runner;

    /** @param arguments where each UDF finds its arguments in a row of that schema */
    public PythonFunctions(EvalPythonExec operator, int[][] arguments, StructType schema) {
        runner = new PythonRunner(operator, arguments, schema);
    }

    /**
     * Whether it takes an iterator of batches. Such a UDF often loads a model first, and expects to do so once for a
     * task.
     */
    public static boolean takesIterator(PythonUDF udf) {
        return PythonEvalType.toString(udf.evalType()).endsWith("_ITER_UDF");
    }

    /** The arguments that the JVM computes. */
    public static Seq<Expression> argumentsOf(PythonUDF udf) {
        return chain(udf).get(0).children().toList();
    }

    /** Gives a row with the UDFs' results for each row of arguments. It must be read to its end. */
    public Iterator<InternalRow> call(Iterator<InternalRow> rows) {
        return runner.call(rows);
    }

    static ChainedPythonFunctions functionsOf(PythonUDF udf) {
        List<PythonFunction> functions =
                chain(udf).stream().map(PythonUDF::func).toList();
        return new ChainedPythonFunctions(
                CollectionConverters.asScala(functions).toList());
    }

    /** A UDF whose only argument is another is applied to that one's result in Python. The innermost comes first. */
    private static List<PythonUDF> chain(PythonUDF udf) {
        List<PythonUDF> chain = udf.children().size() == 1 && udf.children().head() instanceof PythonUDF inner
                ? chain(inner)
                : new ArrayList<>();
        chain.add(udf);
        return chain;
    }
}
