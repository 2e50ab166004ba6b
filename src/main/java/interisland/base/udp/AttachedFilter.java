package interisland.base.udp;

import java.io.IOException;
import java.net.NetworkInterface;
import java.util.List;
import java.util.function.Function;

/** An interface's {@link XdpFilter}, which is assembled again when the host's routes change. */
final class AttachedFilter {
  /** The caller closes this descriptor, which detaches the filter. */
  final int link;

  private final String device;
  private final Function<List<HostRoute>, long[]> assembler;
  private List<HostRoute> routes;

  AttachedFilter(NetworkInterface device, Function<List<HostRoute>, long[]> assembler)
      throws IOException {
    this.device = device.getName();
    this.assembler = assembler;
    routes = HostRoute.read(this.device);
    int program = Bpf.load(assembler.apply(routes));
    try {
      link = Bpf.attach(program, device.getIndex());
    } finally {
      Linux.call("close", program);
    }
  }

  void followRoutes() throws IOException {
    List<HostRoute> now = HostRoute.read(device);
    if (!now.equals(routes)) {
      int program = Bpf.load(assembler.apply(now));
      try {
        Bpf.replace(link, program);
      } finally {
        Linux.call("close", program);
      }
      routes = now;
    }
  }
}
