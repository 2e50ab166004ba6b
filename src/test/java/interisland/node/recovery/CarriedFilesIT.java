package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes, a ticket and their acknowledgements cross in files, while the link is down. */
class CarriedFilesIT {
  @TempDir Path folder;

  @Test
  void filesMayComeLateTwiceOrDamagedBesideALinkThatReturns() throws Exception {
    try (Drill drill = new Drill(RunningLab.up("carried-files", scenario()))) {
      RunningLab lab = drill.lab();
      drill.add("earth-1", "linked.earth.");
      eventually(() -> assertThat(drill.outcome("mars-1", "linked.earth.")).isEqualTo("ok"));
      lab.command("lab", "link", "down", "earth", "mars").ok();
      drill.add("earth-1", "cut.earth.");
      // Until the link is found silent, messages are still written for it.
      eventually(
          () -> assertThat(lab.command("status", "--island=earth").out()).contains("link-silent"));
      String ticket = drill.lookUp("mars-1", "www.far.earth.").path("ticket").asString();

      change(lab, "early", 3000);
      Path early = export(lab, "earth-2", "mars", "early");
      take(lab, "earth-3", export(lab, "mars-1", "earth", "request")).ok();
      change(lab, "late", 3000);
      Path late = export(lab, "earth-1", "mars", "late");

      byte[] bytes = Files.readAllBytes(late);
      Path bad = Files.write(folder.resolve("bad"), Arrays.copyOf(bytes, bytes.length - 20));
      assertThat(take(lab, "mars-1", bad)).returns(1, Shell.Result::status);
      bytes[bytes.length / 2] ^= 1;
      assertThat(take(lab, "mars-1", Files.write(bad, bytes)).err()).contains("damaged");
      assertThat(take(lab, "earth-1", late).err()).contains("for mars");

      for (Path file : new Path[] {late, early, late}) {
        take(lab, "mars-1", file).ok();
      }
      eventually(() -> assertThat(drill.outcome("mars-1", "h2999.late.earth.")).isEqualTo("ok"));
      assertThat(lab.curl("mars-1", "/v1/tickets/" + ticket).out()).contains("10.0.0.1");

      take(lab, "earth-1", export(lab, "mars-1", "earth", "receipt")).ok();
      assertThat(Files.size(export(lab, "earth-3", "mars", "rest"))).isLessThan(bytes.length / 4);

      lab.command("lab", "link", "up", "earth", "mars").ok();
      drill.add("earth-1", "again.earth.");
      eventually(() -> assertThat(drill.outcome("mars-1", "again.earth.")).isEqualTo("ok"));
    }
  }

  private void change(RunningLab lab, String label, int count) throws IOException {
    String lines =
        IntStream.range(0, count)
            .mapToObj(
                host ->
                    "{\"zone\": \"earth.\", \"add\": [\"h%d.%s.earth. 60 TXT %x\", \"h%1$d.%2$s.earth. 60 A 10.0.0.1\"]}\n"
                        .formatted(
                            host, label, new SplittableRandom(host + label.hashCode()).nextLong()))
            .collect(Collectors.joining());
    lab.command("update", Files.writeString(folder.resolve("edits"), lines), "--island=earth").ok();
  }

  private Path export(RunningLab lab, String node, String party, String name) {
    lab.command("link", "export", party, folder.resolve(name), "--island", node).ok();
    return folder.resolve(name);
  }

  private static Shell.Result take(RunningLab lab, String node, Path file) {
    return lab.command("link", "import", file, "--island", node);
  }

  private String scenario() throws IOException {
    return """
        [islands.earth]
        nodes = 3
        suffixes = ['earth.']
        zones = ['%s', '%s']
        [islands.mars]
        nodes = 1
        suffixes = ['mars.']
        zones = ['%s']
        replicate = ['earth.']
        [[contacts]]
        from = 'earth'
        to = 'mars'
        both_ways = true
        start_s = 0
        end_s = 9000
        bits_per_s = 1000000
        delay_s = 0.1
        """
        .formatted(zone("earth."), zone("far.earth."), zone("mars."));
  }

  private Path zone(String apex) throws IOException {
    return Files.writeString(
        folder.resolve(apex + "zone"),
        "%s 60 SOA ns.test. a.test. 1 600 60 3600 60\n%1$s 60 NS ns.test.\nwww.%1$s 60 A 10.0.0.1\n"
            .formatted(apex));
  }
}
