# docs/backup.md copies a snapshot out through one front-end, and back through another, on Linux's client.
export TOP=/tar-backup NEXT=v1 PROJECT=/mnt/0/tar-backup RESTORED=/mnt/1/tar-restored BACKUP=$PWD

follow() { "$REPO/test/clients/follow" "$REPO/docs/backup.md" "$@"; }

fill() {
	cd "$PROJECT"
	mkdir step-7 empty
	head -c 3000000 /dev/urandom >step-7/model.pt
	ln step-7/model.pt best.pt
	ln -s step-7 latest
	truncate -s 5M sparse && echo end >>sparse
	echo private >'a b' && chown 1234:5678 'a b' && chmod 600 'a b'
	chmod 2770 step-7
	touch -d '2001-02-03 04:05:06.789' 'a b' empty
}

back_up() {
	# A backup fails if the project is not mounted, if it meets another, or if it cannot begin its archive.
	mkdir unmounted
	if PROJECT=$PWD/unmounted follow tar; then exit 1; fi
	if flock order "$REPO/test/clients/follow" "$REPO/docs/backup.md" tar; then exit 1; fi
	ln -sf missing/archive v1.tar
	if follow tar untar; then exit 1; fi
	[[ ! -s order && ! -e $RESTORED ]]
	rm v1.tar

	# Another machine moves a file, from a directory that tar has yet to read into one that it has read.
	echo "[ ! -e /mnt/1$TOP/step-7/model.pt ] || mv /mnt/1$TOP/step-7/model.pt /mnt/1$TOP/a" >move.sh
	TAR_OPTIONS="--sort=name --checkpoint=50 --checkpoint-action='exec=sh $PWD/move.sh'" follow tar
	[[ -e /mnt/1$TOP/a ]]
	follow untar
	describe() { (cd "$1" && find . -mindepth 1 -printf '%p %y %m %U:%G %s %n %T@ %l\n' | sort); }
	diff <(describe "$PROJECT/.snapshot/v1") <(describe "$RESTORED")
	(($(stat -c %b "$RESTORED/sparse") < 1024))
	diff -r --no-dereference "$PROJECT/.snapshot/v1" "$RESTORED"
	cmp "$PROJECT/best.pt" "$RESTORED/step-7/model.pt"

	# A backup under an earlier one's name leaves that as it was.
	cp v1.tar last.tar
	if PROJECT=$PWD/unmounted follow tar; then exit 1; fi
	cmp v1.tar last.tar
}

on_linux() { "$REPO/test/clients/with-linux-nfs" "$PORT_A,$PORT_B" / -- bash -euxo pipefail -c "source functions.sh; $1"; }

declare -f follow fill back_up >functions.sh
"$SHOAL" project add "$TOP" --cluster "$CLUSTER"
on_linux fill
follow snapshot
on_linux back_up
