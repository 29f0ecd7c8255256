package io.evenjoin.spark.sql;

import static net.bytebuddy.matcher.ElementMatchers.isAbstract;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import java.io.Serializable;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.description.modifier.Visibility;
import net.bytebuddy.dynamic.loading.ClassLoadingStrategy;
import net.bytebuddy.implementation.InvocationHandlerAdapter;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.exchange.Exchange;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeLike;

/**
 * Makes an exchange that does what Spark's does. Like those of Gluten and Comet, it shares only an interface with it.
 * The class is generated, since javac rejects any subclass of {@link Exchange}.
 */
record OffloadedExchange(ShuffleExchangeExec original) implements InvocationHandler, Serializable {
    private static final Class<? extends Exchange> TYPE = new ByteBuddy()
            .subclass(Exchange.class)
            .name(OffloadedExchange.class.getName() + "Exec")
            .implement(ShuffleExchangeLike.class)
            .defineField("handler", InvocationHandler.class, Visibility.PUBLIC)
            .method(isAbstract()
                    .or(namedOneOf("submitShuffleJob", "cancelShuffleJob", "outputPartitioning", "doCanonicalize")))
            .intercept(InvocationHandlerAdapter.toField("handler"))
            .make()
            .load(OffloadedExchange.class.getClassLoader(), ClassLoadingStrategy.UsingLookup.of(MethodHandles.lookup()))
            .getLoaded();

    static SparkPlan of(ShuffleExchangeExec original) {
        return Failable.call(() -> {
            Exchange exchange = TYPE.getConstructor().newInstance();
            TYPE.getField("handler").set(exchange, new OffloadedExchange(original));
            return exchange;
        });
    }

    @Override
    public Object invoke(Object exchange, Method method, Object[] arguments) throws Throwable {
        try {
            return switch (method.getName()) {
                case "withNewChildInternal" -> of(original.withNewChildInternal((SparkPlan) arguments[0]));
                case "productArity" -> 0;
                case "doExecute" -> original.execute();
                default -> method.invoke(original, arguments);
            };
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }
}
