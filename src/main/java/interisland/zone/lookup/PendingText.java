package interisland.zone.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;

/**
 * Writes the text of a miss's reply, as {@link Expectation#text} would, but into an array that it
 * uses again. One thread owns it.
 */
final class PendingText {
  private static final String HEAD = "pending ticket=";
  private static final String MIDDLE = " expected=";
  private static final long DAY_S = 86_400;

  /** From the end of the text, which is HH:MM:SSZ. */
  private static final int HOURS = 9;

  private byte[] text = {};
  private long day = Long.MIN_VALUE;
  private int ticketLength;

  /** The array is good until the next call. */
  byte[] of(String ticket, Expectation expected) {
    if (expected.at().isEmpty()) {
      return (HEAD + ticket + MIDDLE + expected.text()).getBytes(US_ASCII);
    }
    long seconds = Math.ceilDiv(expected.at().getAsLong(), 1000);
    if (Math.floorDiv(seconds, DAY_S) != day || ticket.length() != ticketLength) {
      day = Math.floorDiv(seconds, DAY_S);
      ticketLength = ticket.length();
      text = (HEAD + ticket + MIDDLE + LocalDate.ofEpochDay(day) + "T00:00:00Z").getBytes(US_ASCII);
    }
    for (int i = 0; i < ticketLength; i++) {
      text[HEAD.length() + i] = (byte) ticket.charAt(i);
    }
    int ofDay = (int) (seconds - day * DAY_S);
    twoDigits(text.length - HOURS, ofDay / 3600);
    twoDigits(text.length - HOURS + 3, ofDay / 60 % 60);
    twoDigits(text.length - HOURS + 6, ofDay % 60);
    return text;
  }

  private void twoDigits(int at, int value) {
    text[at] = (byte) ('0' + value / 10);
    text[at + 1] = (byte) ('0' + value % 10);
  }
}
