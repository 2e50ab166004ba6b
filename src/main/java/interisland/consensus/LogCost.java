package interisland.consensus;

/** The size of a stretch of the log, and how long it took this node to apply. */
record LogCost(long bytes, long nanos) {
  static final LogCost NONE = new LogCost(0, 0);
}
