# Ordinary peers and files

## The problem

The gateway had been tested against the standards, and against peers that keep to them. Trials with other programs' habits found six that it refused, most of them without a word of why.

## The options

| option | verdict |
|---|---|
| Name each fault in an alarm, and leave the peer to be mended | An operator cannot mend an agency's agent, and BIND takes the same resolvers, names and files. |
| A setting for each habit | Six switches that nobody would know to turn on. |
| **Take the whole kind, where no promise rests on the refusal** | Chosen. |

| the peer or file | what it cost | the rule now | script in `checks/mended` |
|---|---|---|---|
| an agent whose later acknowledgements have no flags | a second of sending in each 30 | the acknowledged length shows a transfer's end | `plain_last_ack_stalls_tcpcl` |
| a resolver that sets no RA | no name ever came | only a reply that says nothing needs RA or AA | `answer_without_ra_is_never_taken` |
| a TLS server name that is an IPv6 address, or ends in a dot | the handshake failed | the name is not read, since a port has one certificate | `server_name_fails_tls_handshake` |
| a PEM file with both key and chain | "signed fields invalid" | one reader picks the blocks that it needs, for every file | `key_in_certificate_file_is_refused` |
| an offer of `http/1.0` by ALPN | the handshake failed | it is taken | `http_1_0_fails_tls_handshake` |
| a member's host with a final dot | "is not an IP address" | it is a host name | `member_host_with_final_dot_is_refused` |

All six scripts pass.
