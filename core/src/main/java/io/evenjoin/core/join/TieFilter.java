package io.evenjoin.core.join;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;

/**
 * Evaluates a filter that {@linkplain Band.Rejects#TIES only settles ties} on just the tied pairs, which are few. All the
 * pairs that it is given must be within the band.
 */
final class TieFilter implements PairFilter {
    private final Band band;
    private final PairFilter exact;
    private boolean[] isTied = new boolean[0];
    private int[] leftRows = new int[0];
    private int[] rightRows = new int[0];

    private TieFilter(Band band, PairFilter exact) {
        this.band = band;
        this.exact = exact;
    }

    static PairFilter of(JoinSpec spec, PairFilter filter) {
        return spec.filtered() && !spec.hasOpenFilter() ? new TieFilter(spec.band(), filter) : filter;
    }

    @Override
    public int retain(RowPairs pairs) {
        int tied = listTied(pairs);
        int passed = tied == 0 ? 0 : exact.retain(new RowPairs(pairs.left(), leftRows, pairs.right(), rightRows, tied));
        if (passed == tied) {
            return pairs.count();
        }
        int kept = 0;
        for (int i = 0, next = 0; i < pairs.count(); i++) {
            int left = pairs.leftRows()[i];
            int right = pairs.rightRows()[i];
            boolean hasPassed = next < passed && leftRows[next] == left && rightRows[next] == right;
            next += hasPassed ? 1 : 0;
            if (hasPassed || !isTied[i]) {
                pairs.leftRows()[kept] = left;
                pairs.rightRows()[kept++] = right;
            }
        }
        return kept;
    }

    private int listTied(RowPairs pairs) {
        if (isTied.length < pairs.count()) {
            isTied = new boolean[pairs.leftRows().length];
            leftRows = new int[isTied.length];
            rightRows = new int[isTied.length];
        }
        Band.Bound first = band.bounds().get(0);
        Band.Bound last = band.bounds().get(band.bounds().size() - 1);
        long[] leftFirst = first.values(Side.LEFT, pairs.left());
        long[] rightFirst = first.values(Side.RIGHT, pairs.right());
        long[] leftLast = last.values(Side.LEFT, pairs.left());
        long[] rightLast = last.values(Side.RIGHT, pairs.right());
        int tied = 0;
        for (int i = 0; i < pairs.count(); i++) {
            int left = pairs.leftRows()[i];
            int right = pairs.rightRows()[i];
            isTied[i] = Band.isTie(leftFirst[left], rightFirst[right]) || Band.isTie(leftLast[left], rightLast[right]);
            if (isTied[i]) {
                leftRows[tied] = left;
                rightRows[tied++] = right;
            }
        }
        return tied;
    }
}
