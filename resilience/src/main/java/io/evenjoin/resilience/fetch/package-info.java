/** When to fetch shuffle blocks through a proxy, and when to give up. It knows nothing of Spark. */
package io.evenjoin.resilience.fetch;
