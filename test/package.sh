#!/usr/bin/env bash
# Unpacks what "make dist" has built for this machine, and runs the main job with it, outside the checkout.
set -euo pipefail
dist=$(cd "$(dirname "$0")/../dist" && pwd)
arch=$(go env GOARCH)
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
go build -C "$dist/.." -o "$work/links" ./test/links
cd "$work"
set -x

dpkg-deb --extract "$dist"/shoal_*_"$arch".deb .
tar --extract --file "$dist"/shoal_*_linux_"$arch".tar.gz
cmp shoal_*/mount.shoal usr/bin/shoal
[[ $(readlink usr/sbin/mount.shoal) == /usr/bin/shoal ]]
ls usr/lib/systemd/system/shoal-{enclosure,frontend,server@}.service "$dist"/shoal_*_{amd64,arm64}.{deb,tar.gz}
grep -q __start_shoal usr/share/bash-completion/completions/shoal
./links {shoal_*,usr/share/doc/shoal}/{*.md,docs/*.md,docs/internals/*.md}
PATH=$work/usr/bin:$PATH
[[ $(shoal version) == "shoal $(dpkg-deb --field "$dist"/shoal_*_"$arch".deb Version),"* ]]
built_with=$(go version -m usr/bin/shoal)
[[ $built_with == *CGO_ENABLED=0* && $built_with == *multipathtcp=0* ]]

shoal up --base-port 0 --drive-size 512MiB --buffer-size 32MiB -- sh -ec '
	for protocol in nfs s3; do
		shoal bench train --protocol $protocol --size 64MiB --writers 16 --rounds 2 --interval 100ms --files 100 --shards 1
	done'
