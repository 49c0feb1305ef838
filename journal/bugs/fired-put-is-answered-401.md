# A put that has fired is answered 401

A model that tested 0.6.0 found it. A forwarding server stood still while its put fired and the token was revoked. It tried again, and passed on the leader's 401, which says that nothing fired.

`ForwardedRequest` listed the failures that must become `unknown` after an earlier try, and passed on the rest. Its switch now names every failure, with no default.
`ForwardedRequestTest` and `fired_put_is_answered_401` show it.
