# Every kind of file survives tar, with its owner, mode and times; rm -r removes them.
mkdir -p tree/many
cp -a /usr/share/common-licenses tree
(cd tree/many && touch {1..1000})
head -c 5000000 /dev/urandom >tree/random
ln tree/random tree/hard
ln -s "$(printf 'long/%.0s' {1..200})" tree/symlink
truncate -s 20M tree/sparse && echo end >>tree/sparse
mkfifo tree/fifo
mknod tree/device c 1 3
touch tree/$'not utf-8 \xff\n' "tree/$(printf 'n%.0s' {1..255})"
chown 1234:5678 tree/random && chmod 4750 tree/random
touch -d '2001-02-03 04:05:06.789' tree/sparse
tar --format=posix --sparse -cf tree.tar tree

tar -C "$A" -xf tree.tar
tar -C "$B" --compare -f tree.tar
diff <(find tree | sort) <(cd "$B" && find tree | sort)

rm -r "$B/tree"
rmdir "$A"
