#!/bin/bash
# Builds a .tar.gz and a .deb for each of amd64 and arm64, in dist/.
#
# The version is $VERSION, which must begin with a digit, as 1.2.0 does. The default
# is made of the last commit's time and name, so that later ones sort after it.
set -euo pipefail
cd "$(dirname "$0")/.."
repo=$PWD

version=${VERSION:-$(TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --format=0.0.%cd+%h)$(git diff --quiet HEAD || echo .modified)}
if [[ ! $version =~ ^[0-9][0-9A-Za-z.+~]*$ ]]; then
	echo "dist.sh: \"$version\" is no version for a package; give one such as 1.2.0" >&2
	exit 2
fi
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
rm -rf dist
mkdir dist "$work/completions"
umask 022

GOBIN=$work go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
export CGO_ENABLED=0
for shell in bash zsh fish; do
	go run -trimpath -tags grpcnotrace ./cmd/shoal completion $shell >"$work/completions/shoal.$shell"
done

for arch in amd64 arm64; do
	name=shoal_${version}_linux_$arch
	tree=$work/$name
	# gRPC's tracing, which nothing uses, would add 9 MB.
	GOARCH=$arch go build -trimpath -tags grpcnotrace -ldflags "-X shoal/internal/fabric/release.version=$version" -o "$tree/shoal" ./cmd/shoal
	ln -s shoal "$tree/mount.shoal"
	cp -r "$work/completions" "$tree"
	# The manual comes with all that it links to.
	cp -r --parents LICENSE {README,CHANGELOG,CONTRIBUTING}.md docs deploy examples journal test/faults/{README,PROMISES}.md "$tree"
	tar --create --gzip --owner 0 --group 0 --file "dist/$name.tar.gz" --directory "$work" "$name"
	env --chdir "$tree" GOARCH=$arch PACKAGE_VERSION="$version" \
		"$work/nfpm" package --config deploy/nfpm.yaml --packager deb --target "$repo/dist"
done
