package interisland.base.udp;

/** Settings that a trial changes while a node runs. */
public final class Trial {
  public static volatile int slots = Integer.getInteger("trial.slots", 256);
  public static volatile int burst = Integer.getInteger("trial.burst", 8192);

  static {
    String file = System.getProperty("trial.file");
    if (file != null) {
      Thread.ofPlatform().name("trial").daemon().start(() -> {
        ThreadPriority.LOOKUPS.claim();
        while (true) {
          try {
            Thread.sleep(25);
            String[] words = java.nio.file.Files.readString(java.nio.file.Path.of(file)).split(" ");
            slots = Integer.parseInt(words[0]);
            burst = Integer.parseInt(words[1]);
          } catch (Exception e) {
          }
        }
      });
    }
  }
}
