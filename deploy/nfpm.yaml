# The Debian package. scripts/dist.sh runs nfpm on this, inside the tree that it has archived.
name: shoal
arch: ${GOARCH}
version: ${PACKAGE_VERSION}
version_schema: none
section: admin
maintainer: The Shoal maintainers
license: Apache-2.0
description: |
  File and object storage for training jobs
  One program runs every part of a cluster, its tools, and the native mount.
recommends:
  - fuse3
contents:
  - { src: shoal, dst: /usr/bin/shoal }
  - { src: /usr/bin/shoal, dst: /usr/sbin/mount.shoal, type: symlink }
  - { src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/ }
  - { src: deploy/systemd/shoal.sysusers, dst: /usr/lib/sysusers.d/shoal.conf }
  - { src: completions/shoal.bash, dst: /usr/share/bash-completion/completions/shoal }
  - { src: completions/shoal.zsh, dst: /usr/share/zsh/vendor-completions/_shoal }
  - { src: completions/shoal.fish, dst: /usr/share/fish/vendor_completions.d/shoal.fish }
  - { src: LICENSE, dst: /usr/share/doc/shoal/copyright }
  - { src: "*.md", dst: /usr/share/doc/shoal/ }
  - { src: LICENSE, dst: /usr/share/doc/shoal/LICENSE }
  - { src: examples, dst: /usr/share/doc/shoal/examples, type: tree }
  - { src: journal, dst: /usr/share/doc/shoal/journal, type: tree }
  - { src: test, dst: /usr/share/doc/shoal/test, type: tree }
  - { src: docs, dst: /usr/share/doc/shoal/docs, type: tree }
  - { src: deploy, dst: /usr/share/doc/shoal/deploy, type: tree }
