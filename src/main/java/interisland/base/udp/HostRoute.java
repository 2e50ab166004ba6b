package interisland.base.udp;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One of this host's routes.
 *
 * @param network its address, in hexadecimal
 * @param own whether it leaves by the interface in question
 */
record HostRoute(String network, int bits, long metric, boolean own) {
  /** For each family. The filter's jumps have 16 bits. */
  private static final int MAX_ROUTES = 256;

  /** The routes in the order in which Linux prefers them. */
  static List<HostRoute> read(String device) throws IOException {
    return Stream.concat(
            table(
                "route",
                0,
                row ->
                    new HostRoute(
                        HexFormat.of()
                            .toHexDigits(Integer.reverseBytes(HexFormat.fromHexDigits(row.get(1)))),
                        Integer.bitCount(HexFormat.fromHexDigits(row.get(7))),
                        Long.parseLong(row.get(6)),
                        row.get(0).equals(device))),
            table(
                "ipv6_route",
                9,
                row ->
                    new HostRoute(
                        row.get(0),
                        HexFormat.fromHexDigits(row.get(1)),
                        HexFormat.fromHexDigitsToLong(row.get(5)),
                        row.get(9).equals(device))))
        .toList();
  }

  byte[] address() {
    return HexFormat.of().parseHex(network);
  }

  /** Of too many routes the narrowest are kept, and all else is taken to lie elsewhere. */
  private static Stream<HostRoute> table(
      String name, int deviceColumn, Function<List<String>, HostRoute> parser) throws IOException {
    Path file = Path.of("/proc/net", name);
    if (!Files.exists(file)) {
      return Stream.empty();
    }
    List<HostRoute> all;
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      all =
          lines
              .map(line -> List.of(line.split("\\s+", -1)))
              .filter(row -> !List.of("Iface", "lo").contains(row.get(deviceColumn)))
              .map(parser)
              .sorted(
                  Comparator.comparingInt(HostRoute::bits)
                      .reversed()
                      .thenComparingLong(HostRoute::metric)
                      .thenComparing(route -> !route.own))
              .toList();
    }
    return all.size() <= MAX_ROUTES
        ? all.stream()
        : Stream.concat(
            all.stream().limit(MAX_ROUTES),
            Stream.of(new HostRoute(all.getLast().network, 0, 0, false)));
  }
}
