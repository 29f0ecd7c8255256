package io.evenjoin.core.result;

import io.evenjoin.core.batch.Side;
import java.io.Serializable;

/** Where a column of the result comes from: the column at {@code index} in that side's batches. */
public record ResultColumn(Side side, int index) implements Serializable {}
