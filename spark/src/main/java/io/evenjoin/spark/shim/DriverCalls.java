package io.evenjoin.spark.shim;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.rpc.IsolatedThreadSafeRpcEndpoint;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpointNotFoundException;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.rpc.RpcTimeout;
import org.apache.spark.util.RpcUtils;
import scala.PartialFunction;
import scala.concurrent.duration.FiniteDuration;
import scala.reflect.ClassTag;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Lets tasks call the driver over Spark's own connection, with its authentication and encryption. The public API offers
 * that only to a plugin. Calls and answers must be of the JDK's classes, since Spark's network threads do not see a jar
 * that was added with {@code --jars}.
 */
public final class DriverCalls implements AutoCloseable {
    private final RpcEnv rpc;
    private final RpcEndpointRef endpoint;

    private record Endpoint(RpcEnv rpcEnv, UnaryOperator<Object> answer) implements IsolatedThreadSafeRpcEndpoint {
        @Override
        public PartialFunction<Object, BoxedUnit> receiveAndReply(RpcCallContext caller) {
            return new AbstractPartialFunction<>() {
                @Override
                public boolean isDefinedAt(Object call) {
                    return true;
                }

                @Override
                public BoxedUnit apply(Object call) {
                    caller.reply(answer.apply(call));
                    return BoxedUnit.UNIT;
                }
            };
        }
    }

    /** Answers the calls to this name on one thread, until it is closed. */
    public DriverCalls(SparkContext spark, String name, UnaryOperator<Object> answer) {
        rpc = spark.env().rpcEnv();
        endpoint = rpc.setupEndpoint(name, new Endpoint(rpc, answer));
    }

    /** In a task, returns what makes a call and waits so long for its answer. */
    public static UnaryOperator<Object> connect(String name, Duration timeout) {
        RpcEndpointRef driver = RpcUtils.makeDriverRef(
                name, SparkEnv.get().conf(), SparkEnv.get().rpcEnv());
        RpcTimeout limit = new RpcTimeout(new FiniteDuration(timeout.toMillis(), TimeUnit.MILLISECONDS), "evenjoin");
        return call -> driver.askSync(call, limit, ClassTag.AnyRef());
    }

    /** How long Spark's own calls wait for the driver. */
    public static Duration patience() {
        return Duration.ofMillis(
                RpcUtils.askRpcTimeout(SparkEnv.get().conf()).duration().toMillis());
    }

    /** Whether this failure of {@link #connect} says that the driver no longer answers to the name. */
    public static boolean isClosed(Exception failure) {
        return failure.getCause() instanceof RpcEndpointNotFoundException;
    }

    @Override
    public void close() {
        rpc.stop(endpoint);
    }
}
