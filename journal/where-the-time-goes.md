# Where the time goes on 600 hosts

**The question.** Do 600 real owners with default settings (TLS, sealed links, mirrors) and small pools start, serve the
main job with every byte verified, and ride out the loss of a master and of a tenth of the hosts, and their return? And
where does the time go?

One machine cannot say. No fleet of over 100 owners has run there with TLS, since their handshakes fill its cores, and
600 owners keep over a million links. So this takes a machine for each owner and each master, with one core for a host.

A rehearsal on 20 hosts showed what the machines can carry. Their network is tunnelled through their own cores: TCP moves
about 117 MB/s, and a bare round trip takes 2 ms at the median and 50 at the p99. So the blocks are a sixteenth of the real size.
