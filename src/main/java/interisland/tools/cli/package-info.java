/// The interisland command, with a class for each subcommand.
///
/// # The files that preload reads
///
/// The file is text in UTF-8, usually with one name on each line. A `#` starts a comment. These
/// lines are read too:
///
/// - `412 www.shop.example`, or `1,www.shop.example`: the name, without its count or rank. A row of
///   column titles is left out.
/// - `192.0.2.1 www.shop.example mail.shop.example www`: each name that has a dot.
/// - `https://www.shop.example/cart`: the host.
/// - `www.shop.example. 300 IN CNAME cdn.example.`: the first name.
/// - `dnsmasq[12]: query[A] www.shop.example from 10.0.0.7`: the one name among the words.
///
/// If a line has no name, or several of which only one may be meant, the command names that line
/// and fetches nothing. It also refuses patterns such as `*.cdn.example`. Write an international
/// name in its `xn--` form, and any other odd sign as `\DDD`, as `names list --plain` does.
package interisland.tools.cli;
