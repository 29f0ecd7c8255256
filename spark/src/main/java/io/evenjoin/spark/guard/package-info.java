/**
 * Guards every reader of a plain folder against a commit that is under way or has crashed. These rules get
 * fixes, and no features. Start at {@code ReadWholeCommits}.
 */
package io.evenjoin.spark.guard;
