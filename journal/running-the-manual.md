# Running the manual's steps as printed

## The problem

The pages on deploying, replacing a machine, backing up, restoring and upgrading had numbered steps, and no test read them. The tests of those procedures had their own
commands, so a page could be wrong while they passed. A newcomer who followed the pages had to write a script to unpack a bundle.

## The options

| option | result |
| --- | --- |
| Stand-ins for `ssh` and `systemctl` | Not built. The packaging tests already boot throwaway machines with a real systemd and sshd, and six of those with the package are ready in a few seconds. |
| Real machines, with the pages' addresses changed from 10.0.X.Y to 127.10.X.Y | It failed. Grove rightly takes a broker in 127.0.0.0/8 for one on the gateway's own machine, so the reserve got no inputs, and the example was no longer the manual's. |
| Real machines, with the pages' own addresses on the loopback device of a new network namespace | Chosen. No command is changed, no port can clash with another test's, and the API uses TLS and tokens as in a real deployment. |

A step that has no command, such as "prepare a new machine", must be named in the test, or the test fails. A step that shows output is repeated until the output has those lines.

The example's rounds last a second, and the test publishes one reading for every sensor and round. The gateway then seals each round as soon as it is full, so the test
needs no short `--lateness`, which would have been a race on a busy machine.

## What it showed

- The restore never said how the backup gets to each replica's machine.
- After a restore, `grove apply` changes bundles, and the page did not say to install them.
- For a lost relay or gateway host, the page said to install its bundle. `grove install --dir`, the only way that the page had shown, leaves out a bundle that has not changed.
- `grove init` ended by naming the way to install by hand, and not the manual's next step.
- For a few seconds after a host is replaced or restarted, the status says that a copy waits for its other machine, and mentions `grove retire`. The pages now say that this ends by itself.

Two planted mistakes each failed the test: `grove install --dir` for the replaced host, and a restore from a folder that the new machines lack.

The whole life of the example takes 93 to 105 s at a load average of 180 on 32 cores. Of that, 30 s are the wait after the restore, and 14 s are `apt-get` on six machines.
