#!/bin/sh
# Unpacks Debian 12's Slurm, and installs HyperQueue from PyPI, into the given folder.
# This changes nothing on the system, and starts no service.
set -eu
mkdir -p "${1:?usage: fetch-peers.sh FOLDER}"
cd "$1"
apt-get download libhwloc15 libmunge2 slurm-wlm-basic-plugins slurm-client slurmctld slurmd
for package in *.deb; do dpkg -x "$package" slurm; done
python3 -m pip install --quiet --upgrade --target python hyperqueue==0.27.0
