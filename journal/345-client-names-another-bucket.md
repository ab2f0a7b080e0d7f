# A URI of another bucket deleted the guarded bucket's files

ID: connectors 6. Found by: an independent tester (a model).

- **Symptom.** Without `fs.listguard.bucket`, a delete of `listguard://scratch/sales` removed `listguard://data/sales`.
- **Cause.** Nothing compared the client's bucket with the cluster's.
- **Fix.** Each request carries the client's bucket, and `BucketValidator` refuses another one. Older clients send none and are not checked.
- **Test.** `ClientFailureIT.uriOfAnotherBucketIsRefusedWithoutTheBucketSetting`.
- **Cost.** The bucket's name in each request.
