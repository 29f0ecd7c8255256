package io.evenjoin.spark.execution.wave;

import io.evenjoin.core.report.JoinProgress;

/** Turns the progress of the present wave into that of the whole join, and lends its caller's thread to a poll. */
public final class WaveProgress implements JoinProgress {
    private final JoinProgress whole;
    private Runnable poll = () -> {};
    private int wave;
    private int waves = 1;
    private double shown;

    public WaveProgress(JoinProgress whole) {
        this.whole = whole;
    }

    void beginWave(int index, int count) {
        wave = index;
        waves = count;
    }

    void onUpdate(Runnable action) {
        poll = action;
    }

    @Override
    public void update(String stage, double fractionOfWave) {
        poll.run();
        shown = waves == 1 ? fractionOfWave : Math.max(shown, (wave + fractionOfWave) / waves);
        whole.update(stage, shown);
    }
}
