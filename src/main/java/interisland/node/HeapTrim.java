package interisland.node;

import java.time.Duration;

/**
 * Keeps a busy node's heap near what is live. G1 adds a region every few young collections, marks
 * only when the old generation is nearly full, and shrinks only after marking; its periodic
 * collection never comes while young ones do. So steady work would grow the heap for as long as it
 * lasted. The launcher makes an explicit collection concurrent.
 */
final class HeapTrim {
  private static final Duration PAUSE = Duration.ofSeconds(30);
  private static final long SMALL_HEAP_BYTES = 192 << 20;

  private HeapTrim() {}

  /** Starts the thread that does it, for the life of the process. */
  static void start() {
    Thread.ofPlatform().name("heap-trim").daemon().start(HeapTrim::run);
  }

  private static void run() {
    try {
      while (true) {
        Thread.sleep(PAUSE);
        if (Runtime.getRuntime().totalMemory() > SMALL_HEAP_BYTES) {
          System.gc();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
