package interisland.dns;

import static interisland.dns.DataReader.require;

import interisland.base.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;

/** A LOC record's data (RFC 1876), in whole centimetres and milliseconds of arc. */
final class Location {
  static final Field FIELD = new Field(Location::parse, Location::show);

  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d{1,9}(\\.\\d{0,3})?|\\.\\d{1,3})");
  private static final long EQUATOR = 1L << 31;
  private static final long DEGREE = 3_600_000;
  private static final long MINUTE = 60_000;
  private static final long GROUND = 10_000_000;
  private static final long MAX_SIZE = 9_000_000_000L;

  private Location() {}

  private static void parse(Words in, ByteWriter out) {
    int latitude = angle(in, "N", "S", 90);
    int longitude = angle(in, "E", "W", 180);
    long altitude = centimetres(in.next()) + GROUND;
    require(altitude >> 32 == 0, "the altitude must be from -100000 to 42849672.95 m");
    out.u8(0);
    for (String usual : new String[] {"1", "10000", "10"}) {
      long size = centimetres(in.more() ? in.next() : usual);
      require(size >= 0 && size <= MAX_SIZE, "a size must be from 0 to 90000000 m");
      // The format has room for one digit, and BIND too drops the others.
      String digits = Long.toString(size);
      out.u8((digits.charAt(0) - '0') << 4 | (digits.length() - 1));
    }
    out.u32(latitude).u32(longitude).u32((int) altitude);
  }

  private static int angle(Words in, String plus, String minus, int most) {
    long angle = in.next(most) * DEGREE;
    if (!Character.isLetter((in.peek() + plus).charAt(0))) {
      angle += in.next(59) * MINUTE;
    }
    if (!Character.isLetter((in.peek() + plus).charAt(0))) {
      long seconds = scaled(in.next(), 3);
      require(seconds >= 0 && seconds < MINUTE, "seconds must be from 0 to 59.999");
      angle += seconds;
    }
    String side = in.next().toUpperCase(Locale.ROOT);
    require(side.equals(plus) || side.equals(minus), "expected " + plus + " or " + minus);
    return (int) (side.equals(plus) ? EQUATOR + angle : EQUATOR - angle);
  }

  private static long centimetres(String word) {
    return scaled(word.replaceFirst("[mM]$", ""), 2);
  }

  private static long scaled(String word, int places) {
    require(
        DECIMAL.matcher(word).matches() && new BigDecimal(word).scale() <= places,
        "expected a number with at most " + places + " decimal places, not " + word);
    return new BigDecimal(word).movePointRight(places).longValueExact();
  }

  private static String show(DataReader in) {
    require(in.u8() == 0, "its version is not 0");
    String sizes = size(in.u8()) + size(in.u8()) + size(in.u8());
    return angle(in.number(4), "N", "S", 90)
        + angle(in.number(4), "E", "W", 180)
        + BigDecimal.valueOf(in.number(4) - GROUND, 2).toPlainString()
        + "m"
        + sizes;
  }

  private static String size(int coded) {
    int digit = coded >> 4;
    int power = coded & 0xf;
    require(coded == 0 || (digit >= 1 && digit <= 9 && power <= 9), "a size is malformed");
    return " " + BigDecimal.valueOf(digit, 2 - power).toPlainString() + "m";
  }

  private static String angle(long coded, String plus, String minus, int most) {
    long angle = Math.abs(coded - EQUATOR);
    require(angle <= most * DEGREE, "an angle is over " + most + " degrees");
    return String.format(
        Locale.ROOT,
        "%d %d %s %s ",
        angle / DEGREE,
        angle % DEGREE / MINUTE,
        BigDecimal.valueOf(angle % MINUTE, 3).toPlainString(),
        coded < EQUATOR ? minus : plus);
  }
}
