# A client that has cached a directory sees the changes of another, which it can
# tell only from the directory's times. Those stop changing when the entries do.
times() { ls "$1" >/dev/null && stat -c '%.9Y %.9Z' "$1"; }
count() { ls -U "$1" | wc -l; }

for size in 2 3000; do # a directory within one page of the tree, and one of many
	mkdir "$A/$size"
	(cd "$A/$size" && seq $size | xargs touch)
	ls "$B" >/dev/null

	for name in x y z; do
		(($(count "$B/$size") == size))
		[[ ! -e $B/$size/$name ]] # and now its absence is cached too

		echo $name >"$A/$size/$name"
		(($(count "$B/$size") == size + 1))
		[[ $(<"$B/$size/$name") == "$name" ]]

		echo again >>"$A/$size/$name"
		[[ $(tail -n 1 "$B/$size/$name") == again ]]
		rm "$A/$size/$name"
	done

	deadline=$((SECONDS + 120))
	until before=$(times "$B/$size") && sleep 2 && [[ $(times "$B/$size") == "$before" ]]; do
		((SECONDS < deadline))
	done
	touch "$A/$size/later"
	(($(count "$B/$size") == size + 1))
done

# A client that takes a name for absent truncates the file that another has made since, or appends to it.
for name in overwritten appended; do
	[[ ! -e $A/$name ]]
	echo "the first, which is longer" >"$B/$name"
done
echo second >"$A/overwritten"
echo second >>"$A/appended"
[[ $(<"$B/overwritten") == second ]]
[[ $(tail -n 1 "$B/appended") == second ]]
