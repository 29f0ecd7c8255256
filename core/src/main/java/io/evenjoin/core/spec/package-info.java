/**
 * The description of a join, free of SQL's types and expressions. Start at {@link JoinSpec}. To add a join type, start
 * at {@link JoinType}.
 */
package io.evenjoin.core.spec;
