/// What all islands share: who they are, and when they can talk.
///
/// # Deeds in an export
///
/// An export has a table `[deeds."SUFFIX"]` for each suffix that was ever offered or moved. It
/// overrides the parties' `suffixes`. Do not edit it.
///
/// - `holder`, `giver`: the island that holds the suffix, and the one that signed it over. They are
///   left out while the suffix above still governs it.
/// - `generation`, `since`: the deed's generation, and the one since which the holder has had the
///   names.
/// - `islands`: all that have held the suffix or been offered it.
/// - `offers`: for each island that is offered the suffix, the generations of those offers.
package interisland.federation;
