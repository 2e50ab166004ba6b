package interisland.zone.delta;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * The model of TXT strings. Most are a fixed text around a random token. Strings of one length tend
 * to have the same text, and a token's digits go as the bits that they stand for.
 */
final class TextModel implements Model {
  private static final String LETTERS_AND_DIGITS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
  private static final List<Digits> CODES =
      List.of(
          new Digits("0123456789abcdef"),
          new Digits("0123456789ABCDEF"),
          new Digits(LETTERS_AND_DIGITS + "-_"),
          new Digits(LETTERS_AND_DIGITS + "+/"));

  /** This symbol, plus the number of a code, begins a token. */
  private static final int TOKEN = 256;

  private static final int MIN_TOKEN = 20;
  private static final int DIGITS_AT_ONCE = 4;

  /** A way to write bits as text. */
  private static final class Digits {
    final String digits;
    final int bits;
    final byte[] values = new byte[256];

    Digits(String digits) {
      this.digits = digits;
      bits = Frequencies.step(digits.length());
      Arrays.fill(values, (byte) -1);
      digits.chars().forEach(digit -> values[digit] = (byte) digits.indexOf(digit));
    }

    /** How many of the next bytes look like random digits. Words have too few capitals. */
    int run(Field text, int most) {
      int length = 0;
      int capitals = 0;
      for (; length < most && values[text.peek(length)] >= 0; length++) {
        capitals += values[text.peek(length)] <= 'Z' - 'A' ? 1 : 0;
      }
      return length >= MIN_TOKEN && capitals > length / 6 ? length : 0;
    }
  }

  private final Frequencies lengths = new Frequencies(256);
  private final Frequencies letters = new Frequencies(TOKEN + CODES.size());
  private final Frequencies rests = new Frequencies(256);
  private final Frequencies padding = new Frequencies(16);

  @Override
  public void code(RangeCoder coder, Function<Column, Field> columns) {
    Field text = columns.apply(Column.TEXT);
    for (int length = 0; text.remaining() > 0; ) {
      length = text.code(coder, lengths.given(length).given(0));
      string(coder, text, length);
    }
  }

  private void string(RangeCoder coder, Field text, int length) {
    for (int left = length, recent = 0; left > 0; ) {
      int symbol = coder.isReading() ? 0 : next(text, left);
      symbol =
          letters
              .given((length << 8 | left) << 8 | (recent & 0xff))
              .given(recent & 0xffffff)
              .given(recent & 0xff)
              .given(0)
              .code(coder, symbol);
      recent = recent << 8 | symbol;
      if (symbol < TOKEN) {
        text.put(symbol);
        left--;
      } else {
        Digits code = CODES.get(symbol - TOKEN);
        int rest = coder.isReading() ? 0 : left - code.run(text, left);
        rest = rests.given(left).given(0).code(coder, rest);
        Field.require(rest < left);
        token(coder, text, code, left - rest);
        left = rest;
      }
    }
  }

  /** The code that gives the longest token here, or else the next byte. */
  private static int next(Field text, int left) {
    int symbol = text.peek(0);
    for (int code = 0, longest = 0; code < CODES.size() && longest < left; code++) {
      int run = CODES.get(code).run(text, left);
      symbol = run > longest ? TOKEN + code : symbol;
      longest = Math.max(longest, run);
    }
    return symbol;
  }

  /** The low bits of the last digit may be only padding. */
  private void token(RangeCoder coder, Field text, Digits code, int length) {
    for (int left = length - 1; left > 0; left -= DIGITS_AT_ONCE) {
      int count = Math.min(left, DIGITS_AT_ONCE);
      int value = 0;
      for (int at = 0; at < count && !coder.isReading(); at++) {
        value = value << code.bits | code.values[text.peek(at)];
      }
      value = coder.uniform(value, 1 << (count * code.bits));
      for (int at = count - 1; at >= 0; at--) {
        text.put(code.digits.charAt((value >> (at * code.bits)) & ((1 << code.bits) - 1)));
      }
    }
    int last = code.values[text.peek(0)];
    int high = coder.uniform(last >> 4, 1 << (code.bits - 4));
    text.put(code.digits.charAt(high << 4 | padding.given(length).code(coder, last & 0xf)));
  }
}
