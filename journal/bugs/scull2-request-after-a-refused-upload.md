# SCULL2: through the shipped balancer, the request after a refused upload lost its connection

**How it showed.** Of boto3's refused PUTs of 8 MiB, 5 of 16 got a closed connection in place of their 404, 409 or 412. The tester of real clients saw that, and it was kept as [a lead](leads.md). A later tester showed it again, as HALYARD5.

**Cause.** A front-end that refuses a large body unread says `Connection: close`, and closes half a second later. HAProxy does not pass that header on. If the sockets had taken the whole body, the client read its refusal,
and sent its next request on the same connection. HAProxy was still passing the old body on, and closed when the front-end did. So the victim was the next request, whatever it was.

**Fix.** HAProxy says `Connection: close` with every refusal of a PUT or POST.

**Tests.** `test/lan`: `ARefusedUploadBehindABalancerCostsTheNextRequestNothing`, which needs `-long`. `cmd/shoal`: `TheShippedBalancerEndsAConnectionWithARefusedUpload` checks only the setting.
All of 400 refused PUTs of 8 MiB from boto3 now got their error. Without the fix, 75 of 400 got a closed connection.

**Cost.** A new connection after each such refusal, also of a small body.
