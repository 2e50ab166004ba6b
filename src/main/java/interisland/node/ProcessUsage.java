package interisland.node;

import interisland.serve.http.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** What this process has used of its machine, so that it can be watched from another. */
final class ProcessUsage {
  private ProcessUsage() {}

  static void addTo(Metrics metrics) {
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            used ->
                metrics.counter("process_cpu_seconds", "CPU time used.", used.toMillis() / 1e3));
    field("status", "VmRSS:")
        .ifPresent(kib -> metrics.gauge("process_resident_bytes", "Resident memory.", kib << 10));
    field("io", "write_bytes:")
        .ifPresent(bytes -> metrics.counter("process_written_bytes", "Handed to disks.", bytes));
  }

  /** A kernel may be built without its accounts of I/O. */
  private static OptionalLong field(String file, String name) {
    try {
      return Files.readAllLines(Path.of("/proc/self", file)).stream()
          .filter(line -> line.startsWith(name))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .findFirst();
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }
}
