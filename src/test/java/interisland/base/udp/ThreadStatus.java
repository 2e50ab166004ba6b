package interisland.base.udp;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What Linux says of a thread, given its folder under /proc. */
public final class ThreadStatus {
  private ThreadStatus() {}

  public static List<Integer> allowed(Path thread) {
    return Stream.of(status(thread, "Cpus_allowed_list").split(","))
        .map(span -> Stream.of(span.split("-")).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
        .toList();
  }

  public static String status(Path thread, String field) {
    try {
      return Files.readString(thread.resolve("status"))
          .replaceFirst("(?s).*?" + field + ":\\s*(\\S+).*", "$1");
    } catch (IOException ended) {
      return "";
    }
  }
}
