/**
 * Messages between islands, end to end: sealed, exactly once and in order. {@link
 * interisland.dtn.stream.StreamTransport} is the replicated subject behind {@link
 * interisland.dtn.stream.Transport}.
 */
package interisland.dtn.stream;
