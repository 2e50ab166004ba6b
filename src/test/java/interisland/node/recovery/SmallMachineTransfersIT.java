package interisland.node.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** A gateway of 256 MiB sends very large names to many secondaries at once. */
class SmallMachineTransfersIT {
  private static final String SHOP =
      "$ORIGIN shop.earth.\n$TTL 60\n@ SOA ns.earth. admin 1 60 60 600 60\n@ NS ns.earth.\n";
  private static final String TEN_KB = (" " + "a".repeat(249)).repeat(40);

  @Test
  void everyAxfrOfTheLargestNameIsWhole() throws Exception {
    try (Drill drill = withShop("small-axfr", "$GENERATE 1-1600 z TXT $" + TEN_KB + "\n")) {
      assertThat(transfers(drill, 12, "AXFR"))
          .allSatisfy(said -> assertThat(said).contains("XFR size: 1603 records"));
    }
  }

  @Test
  void ixfrsOfTheLargestDeletionAreWholeOrRefused() throws Exception {
    try (Drill drill = withShop("small-ixfr", "$GENERATE 1-190000 c TXT $\n")) {
      drill.lab().nsupdate("earth-1", "shop.earth.", "update delete c.shop.earth.").ok();
      String whole = "XFR size: 190004 records";
      for (int round = 0; round < 3; round++) {
        assertThat(transfers(drill, 24, "IXFR=1"))
            .allSatisfy(said -> assertThat(said).containsAnyOf(whole, "Transfer failed"))
            .anySatisfy(said -> assertThat(said).contains(whole));
      }
      drill.await("earth-1", "c.shop.earth.", "nxdomain");
    }
  }

  private static Drill withShop(String name, String records) throws Exception {
    Drill drill = Drill.alone(name, 1);
    try {
      SmallMachineIT.restart(drill, "earth", "256m");
      drill
          .client("earth-1")
          .post(
              "/v1/admin/zones/add?zone=shop.earth.&force=true",
              (SHOP + records).getBytes(US_ASCII));
      return drill;
    } catch (Exception | AssertionError e) {
      drill.close();
      throw e;
    }
  }

  /** What {@code dig} says of each of some transfers that run at once. */
  private static List<String> transfers(Drill drill, int count, String type) throws Exception {
    String key = drill.lab().endpoints().tsig();
    Callable<String> transfer =
        () ->
            drill
                .lab()
                .dig("earth-1", "-y", key, "+time=60", "shop.earth.", type, "+noall", "+stats");
    List<String> said = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      for (Future<String> each : threads.invokeAll(Collections.nCopies(count, transfer))) {
        said.add(each.get());
      }
    }
    return said;
  }
}
