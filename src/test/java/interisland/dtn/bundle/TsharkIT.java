package interisland.dtn.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wireshark is the independent decoder. */
class TsharkIT {
  @TempDir Path folder;

  @Test
  void decodesOurBundlesWithGoodCrcs() throws Exception {
    List<Bundle> bundles = new ArrayList<>(BundleTest.ours(new byte[1300]).split(700));
    bundles.add(BundleTest.ours(new byte[1300]));
    Files.write(
        folder.resolve("in.txt"),
        bundles.stream()
            .map(bundle -> "000000 " + HexFormat.ofDelimiter(" ").formatHex(bundle.encode()))
            .toList());
    Wireshark.run(folder, "text2pcap -q -u 4556,4556 in.txt out.pcapng");
    assertThat(
            Wireshark.run(
                folder,
                "tshark -r out.pcapng -T fields -e bpv7.primary.dst_uri -e bpv7.crc_status"))
        .containsExactly("ipn:300.1\t1", "ipn:300.1\t1", "ipn:300.1\t1");
  }
}
