/**
 * Plain values that tell a user what a join will do ({@link Forecast}), is doing ({@link JoinProgress}) and has done
 * ({@link JoinReport}).
 */
package io.evenjoin.core.report;
