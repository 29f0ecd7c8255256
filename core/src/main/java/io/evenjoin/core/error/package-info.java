/**
 * The errors that a user can meet, each with a stable {@link ErrorCode}, a problem and a remedy. Start at
 * {@link EvenJoinException}.
 */
package io.evenjoin.core.error;
