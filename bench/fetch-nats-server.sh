#!/bin/sh
# Unpacks Debian unstable's nats-server into the given folder and prints the program's path.
# Debian 12's version 2.9 has no `sync_interval`. This changes nothing on the system.
set -eu
mkdir -p "${1:?usage: fetch-nats-server.sh FOLDER}"
cd "$1"
mkdir -p apt/lists/partial apt/sources
sed -e '/^$/q' -e 's/^Suites:.*/Suites: sid/' /etc/apt/sources.list.d/debian.sources >apt/sources/sid.sources
set -- -o Dir::Etc::SourceList=/dev/null -o "Dir::Etc::SourceParts=$PWD/apt/sources" \
    -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt"
apt-get "$@" update >&2
apt-get "$@" download nats-server >&2
dpkg -x nats-server_*.deb nats
echo "$PWD/nats/usr/sbin/nats-server"
