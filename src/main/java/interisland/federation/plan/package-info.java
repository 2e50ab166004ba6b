/// The contact plan, and routing over it.
///
/// # ION's files
///
/// - `a contact START STOP FROM TO RATE`: **bytes** a second. A stop of -1 is January 2038, as in
///   ION. A confidence below 1 counts as certain, with a warning. Contacts of one direction may not
///   overlap.
/// - `a range START STOP FROM TO SECONDS`: the light time. With the lower node first, it also
///   covers the way back, unless that has its own.
/// - `d contact`, `d range`, `c contact`: delete or change an earlier line's.
/// - A time: `yyyy/mm/dd-hh:mm:ss` in UTC, or `+SECONDS` from the last `@ TIME` line, or else from
///   the start given.
/// - A contact's time without a range, a stop of 0 or before the start, a rate of 0: left out, with
///   a warning.
/// - A node: its number, or `ALLOCATOR.NODE`. Parties are under allocator 0.
/// - Contacts and ranges of nodes that are no parties; loopbacks, registrations and other commands:
///   left out, with one warning for each such node or kind of line.
/// - `#`: starts a comment.
///
/// As in ION, only a command's first letter counts, so `add contact` is `a contact`. A misspelt
/// contact or range is refused.
package interisland.federation.plan;
