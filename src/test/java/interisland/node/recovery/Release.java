package interisland.node.recovery;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;

/** An earlier release, which a test builds from the repository's history. */
enum Release {
  FORMAT_1("276fc31", 1),
  FORMAT_2("9793e0a", 2),
  FORMAT_3("60910a2", 3);

  private static final String UNPACK =
      "mkdir -p \"$1.part\" && git archive \"$0\" pom.xml .mvn bin src/main | tar -xC \"$1.part\" && mv \"$1.part\" \"$1\"";

  private final String commit;

  /** The highest that it reads. */
  final int format;

  Release(String commit, int format) {
    this.commit = commit;
    this.format = format;
  }

  /** Its {@code bin/interisland}. The test is skipped in a copy that lacks the history. */
  Path launcher() {
    Path folder = Path.of("target/releases", commit).toAbsolutePath();
    if (!Files.exists(folder)) {
      assumeTrue(
          Shell.run("git", "cat-file", "-e", commit).status() == 0,
          "this copy lacks the commit " + commit);
      Shell.run("sh", "-c", UNPACK, commit, folder).ok();
    }
    return folder.resolve("bin/interisland");
  }
}
