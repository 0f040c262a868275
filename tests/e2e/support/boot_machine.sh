#!/bin/bash
# boot_machine.sh FOLDER: becomes the systemd of a throwaway machine. Run it as process 1 of new namespaces for
# mounts, processes and control groups. The machine sees this one's files, and its writes stay in memory.
set -eu
mount -t tmpfs none "$1"
cd "$1"
mkdir upper work root
mount -t overlay none -o lowerdir=/,upperdir=upper,workdir=work root
cd root

# No service of this machine's starts, and nothing there can change the kernel's settings.
rm -rf {etc,lib}/systemd/system/*.{wants,requires} lib/systemd/system-generators/* etc/grove var/lib/grove
ln -sf /dev/null etc/systemd/system/network-online.target
mount -t proc none proc
mount --bind -o ro proc/sys proc/sys
mount --bind -o ro /sys sys
mount -t cgroup2 none sys/fs/cgroup
for folder in dev run; do mount -t tmpfs -o mode=755 none $folder; done
mount -t tmpfs none tmp
cp -a /dev/{null,zero,full,random,urandom,tty,stdin,stdout,stderr,fd} dev
mkdir dev/{pts,shm}
mount -t devpts -o newinstance,ptmxmode=666 none dev/pts
ln -s pts/ptmx dev/ptmx

pivot_root . mnt
umount --lazy mnt
exec env -i container=test setpriv --bounding-set=-sys_time,-sys_module,-sys_boot,-net_admin,-syslog \
  /lib/systemd/systemd --unit=multi-user.target --log-target=null --show-status=no
