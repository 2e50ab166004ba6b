package interisland.tools.lab;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Path;

/** An earlier release, which {@code bin/release} builds from the repository's history. */
public enum Release {
  FORMAT_1("276fc31", 1),
  FORMAT_2("9793e0a", 2),
  FORMAT_3("60910a2", 3),
  FORMAT_4("c1116320", 4),
  FORMAT_5("185f5fcb", 5),
  FORMAT_6("8884921d", 6),
  FORMAT_7("4e555b16f", 7),
  /** The one that this version hands data of formats 1 to 4 to. */
  LAST("last-0.4", 4),
  /** The last 0.4 as the package of 0.5.0 had it. */
  LAST_IN_FORMAT_5("69e18bea0f06f12c5975f91b90828d63a34063fb", 4),
  LAST_OF_5("last-0.5", 5),
  LAST_OF_6("last-0.6", 6),
  LAST_OF_7("last-0.7", 7);

  private final String commit;
  private final int format;

  Release(String commit, int format) {
    this.commit = commit;
    this.format = format;
  }

  /** The highest that it reads. */
  public int format() {
    return format;
  }

  /** Its {@code bin/interisland}. */
  public Path launcher() {
    return Path.of(require(), "bin/interisland");
  }

  /**
   * Builds it if need be, and returns its folder. A copy that lacks the history skips the test, but
   * not in CI.
   */
  public String require() {
    Shell.Result built = Shell.run("bin/release", commit);
    assumeFalse(
        System.getenv("CI") == null && built.err().contains("git history lacks"), built.err());
    return built.ok().strip();
  }
}
