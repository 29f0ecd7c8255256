package io.evenjoin.spark.differential;

import io.evenjoin.spark.property.Dice;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.impl.ColumnWriteStoreV1;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.schema.MessageType;

/** Ends pages at random entries, and so within rows. Other writers do that, and parquet-java must be forced to. */
final class RowCuttingStore extends ColumnWriteStoreV1 {
    private final Set<ColumnWriter> unflushed = new LinkedHashSet<>();
    private final Dice dice;

    RowCuttingStore(MessageType schema, PageWriteStore pages, ParquetProperties properties, Dice dice) {
        super(schema, leaf -> withoutIndexes(pages.getPageWriter(leaf)), properties);
        this.dice = dice;
    }

    @Override
    public ColumnWriter getColumnWriter(ColumnDescriptor leaf) {
        ColumnWriter writer = super.getColumnWriter(leaf);
        return proxy(ColumnWriter.class, (proxy, method, arguments) -> {
            if (dice.oneIn(100)) {
                flush();
            }
            unflushed.add(writer);
            return method.invoke(writer, arguments);
        });
    }

    @Override
    public void endRecord() {}

    @Override
    public void flush() {
        Failable.stream(unflushed).forEach(writer -> {
            MethodUtils.invokeMethod(writer, true, "writePage");
            FieldUtils.writeField(writer, "pageRowCount", 1, true);
        });
        unflushed.clear();
    }

    /** A chunk gets no page index if its pages come without their numbers of rows. */
    @SuppressWarnings("deprecation")
    private static PageWriter withoutIndexes(PageWriter pages) {
        return proxy(PageWriter.class, (proxy, method, given) -> {
            if (!method.getName().equals("writePage")) {
                return method.invoke(pages, given);
            }
            int last = given.length - 1;
            pages.writePage(
                    (BytesInput) given[0],
                    (int) given[1],
                    (Statistics<?>) given[3],
                    (Encoding) given[last - 2],
                    (Encoding) given[last - 1],
                    (Encoding) given[last]);
            return null;
        });
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
