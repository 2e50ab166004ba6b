package interisland.node;

/** What {@link HeapSizer} sees of the Java heap, and can do to it. */
interface Heap {
  /** The memory that it takes. */
  long size();

  /** What has survived a collection, live or not. */
  long held();

  /** What other threads have allocated since the start. */
  long allocated();

  /** The share that the next marking leaves free. */
  void keepFree(int percent);

  /** Finds what is dead and resizes, while the other threads go on. */
  void mark();

  /** Makes garbage, to bring on a young collection. */
  void waste(long bytes);
}
