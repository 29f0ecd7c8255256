# The account of a driver, which starts and removes its executors.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: evenjoin
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: evenjoin
rules:
  - apiGroups: [""]
    resources: [pods, configmaps, services, persistentvolumeclaims]
    verbs: [get, list, watch, create, update, patch, delete, deletecollection]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: evenjoin
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: evenjoin}
subjects:
  - {kind: ServiceAccount, name: evenjoin}
