package interisland.node.config;

import interisland.base.health.Refusal;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Socket addresses as files and command lines give them. */
public final class Addresses {
  private static final int DNS_PORT = 53;
  private static final int MAX_NAMED_LENGTH = 255;
  private static final String LABEL = "[a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?";

  /** The last label begins with a letter, so that a mistyped IP address is no host name. */
  private static final Pattern NAMED =
      Pattern.compile(
          "(?<host>(%s\\.){0,126}(?=[a-zA-Z])%<s\\.?):(?<port>[1-9][0-9]{0,4})".formatted(LABEL));

  private Addresses() {}

  /**
   * Parses {@code 192.0.2.1:53} or {@code [2001:db8::1]:53}. Host names are refused, as a name
   * server must start without one.
   */
  public static InetSocketAddress parse(String text) {
    int colon = text.lastIndexOf(':');
    try {
      String host = text.substring(0, Math.max(colon, 0));
      int port = Integer.parseInt(text.substring(colon + 1));
      if (port > 0 && host.contains(":") == host.startsWith("[")) {
        return new InetSocketAddress(host(host), port);
      }
    } catch (IllegalArgumentException e) {
      throw notAnAddress(text);
    }
    throw notAnAddress(text);
  }

  /** A member's address, which may have a host name. That is left unresolved. */
  public static InetSocketAddress parseMember(String text) {
    Matcher named = NAMED.matcher(text);
    if (!named.matches() && !text.startsWith("[") && text.chars().anyMatch(Character::isLetter)) {
      throw Refusal.invalid(
          "\"%s\" is not a host name of letters, digits and hyphens, or an IP address, with a port; such as gw1.example:7053 or [2001:db8::1]:7053"
              .formatted(text));
    } else if (!named.matches()) {
      return parse(text);
    }
    int port = Integer.parseInt(named.group("port"));
    if (port > Character.MAX_VALUE || text.length() > MAX_NAMED_LENGTH) {
      throw Refusal.invalid("\"" + text + "\" has too long a name or too high a port");
    }
    return InetSocketAddress.createUnresolved(named.group("host"), port);
  }

  /** The address of an ordinary DNS server, whose port is 53 unless it is given. */
  public static InetSocketAddress parseServer(String text) {
    try {
      return new InetSocketAddress(host(text), DNS_PORT);
    } catch (IllegalArgumentException _) {
      return parse(text);
    }
  }

  /**
   * Parses an IP address. Java alone would read {@code 192.168.1} as 192.168.0.1.
   *
   * @throws IllegalArgumentException if it is none
   */
  public static InetAddress host(String text) {
    if (!text.contains(":") && text.split("\\.", -1).length != Integer.BYTES) {
      throw new IllegalArgumentException("an IPv4 address has four numbers");
    }
    return InetAddress.ofLiteral(text);
  }

  public static String format(InetSocketAddress address) {
    String host =
        address.isUnresolved() ? address.getHostString() : address.getAddress().getHostAddress();
    return (address.getAddress() instanceof Inet6Address ? "[" + host + "]" : host)
        + ":"
        + address.getPort();
  }

  public static List<String> format(List<InetSocketAddress> addresses) {
    return addresses.stream().map(Addresses::format).toList();
  }

  private static Refusal notAnAddress(String text) {
    return new Refusal(
        Refusal.Reason.INVALID,
        "\"" + text + "\" is not an IP address and port, such as 192.0.2.1:53 or [2001:db8::1]:53");
  }

  /** Parses the addresses of a primary or a resolver, which have commas between them. */
  public static List<InetSocketAddress> parseServers(String text) {
    return Stream.of(text.split(",", -1)).map(each -> parseServer(each.strip())).toList();
  }
}
